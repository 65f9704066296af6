# coop-2 2: `builder-deposit` gives the stake to a mistyped address (fixed)

**Found by** a tester (a model). It followed the manual with one wrong digit in lower case, and 17 ETH belonged to nobody.

**Cause.** The command read no roster, and lower case has no checksum.

**Fix.** The owner must be the roster's. With no roster that names one, the address must have its checksum.

**Cost.** An address in lower case now needs a roster.

**Test.** `TestNoMistypedAddressOwnsADeposit`.
