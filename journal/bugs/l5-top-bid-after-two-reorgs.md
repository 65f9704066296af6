# L5: a gateway's top bid stuck on a replaced bid

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** After a reorg and its undoing, the feed showed a bid that had been replaced meanwhile, and no lower one.

**Cause.** A fall counted only if the relay's previous frame was of the same auction.

**Fix.** [L6's rule](l6-top-bid-replays.md) does not look for falls.

**Test.** The script "a bid is replaced between reorgs" of `TestMergedTopBidsFallOnlyForANewAuction` fails without the fix.
