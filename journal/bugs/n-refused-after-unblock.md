# A gateway gave a final 403 after its builder was unblocked

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** Bids got `builder_not_allowed` for up to 791 ms after `builders unblock` had returned.

**Cause.** A refused login was tried again after 2 s, and bids got its refusal meanwhile.

**Fix.** A bid gets only the refusal of a login that began after it came, and brings the next login forward.

**Cost.** While a refused builder bids, its gateway logs in four times a second, and each bid waits for that.

**Test.** `TestNoBidGetsTheRefusalOfAnEarlierLogin` fails without the fix.
