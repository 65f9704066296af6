# t-ops 2: the relays' own sales are called thefts after a new founding (fixed)

**Found by** a tester (a model), on running relays. It came with [the stake's history](../stake-history.md), and was never released. Folders of v0.7.0 were founded again with a lower limit. Every relay reported `stake_strayed` for earlier sales, and left them out of the takings.

**Cause.** A roster that is founded again begins at slot 0, and the history gave it all earlier slots. A block above its slot's limit was then a stray before any row was looked for.

**Fix.** A row outranks the history. Such a roster's tenure begins at the slot on sale.

**Cost.** A block above the limit is reported after five slots, and not at once. No refill replaces it meanwhile.

**Test.** `TestASaleIsNoStrayWhateverLimitTheHistoryGivesItsSlot`.
