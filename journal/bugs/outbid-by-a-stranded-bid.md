# A cut-off relay said `outbid` by a bid that no other knew to be stored (fixed)

**Found by** a tester (a model), on running relays, before any release had the change.

**How it showed.** An entry relay with a slow disk sent a bid of 100 to two regions, and then could send no more. It had three regions' receipts, since its own never left. It called a bid of 90 `outbid`, and the others served 3.

**Cause.** Receipts of valid copies were taken as proof that every quorum knows the better bid. They show only that most regions hold it.

**Fix.** That proof is gone. The story then failed by words alone, since voters echo a bid before it is stored, and its holders finished it only while proposers were asking. They now do so at other times too, once its date has lapsed. Doing it sooner failed `TestRisingBidsAreStoredThoughTheNearestRegionsDeclineThem` with one set of dice in 40: the entry relay stopped trying again, probably because it took the late receipts for a queue.

**Before Gloas** `outbid` needs no proof, by the same argument as the one that failed. A holder now finishes such a bid too, if it was echoed. The story plays that fork as well, and gave no false answer with twelve timings of the cut and the disk. A bid that was never echoed was not tried.

**Test.** `TestNoBidIsOutbidByOneThatOnlyItsRegionKnowsToBeStored`, which fails if holders wait for a proposer.
