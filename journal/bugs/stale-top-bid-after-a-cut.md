# The stream showed a stale top bid as a cut healed (fixed, never released)

**Found by** a model, in the simulator's seed 750000000030, soon after top bids had begun to [wait for proof](early-top-bids.md).

**How it showed.** A relay that had been cut off announced a bid 538 ms after a better one was acknowledged, which breaks P2. Its headers were right.

**Cause.** The relay became fresh before it had newer words. Its old ones proved a bid that it had not yet shown, so it showed that.

**Fix.** A proved bid is not shown once a better one is past its deadline.

**Test.** `TestNoStaleTopBidIsShownAsACutHeals`, and a mutant.
