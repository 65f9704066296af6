# A relay that missed a reorg back to a twin called the true head abandoned

**Found by** a tester of the core (a model), on running relays of 8308162.

**How it showed.** A reorg kept the parent hash, one relay's node went down, and the reorg was undone. In 4 slots of 8 that relay gave bids on the head a final `abandoned_parent`.

**Cause.** Both auctions were abandoned there, one by its own feed and one by the quorum. It asked whether the refusal was sure only of the one with the lower key.

**Fix.** An unread bid is judged by the auction that is likeliest to be back, first the one that a quorum announces. A header request gets `unavailable` if any of them may be back, or if the feed and the quorum differ only on the root.

**Tests.** `TestARelayThatMissedAReorgBackToATwinSendsItsBidsElsewhere`, which failed before the fix.

**Failed attempts.** None.

**Cost.** Such a header request waits 180 ms for its refusal.
