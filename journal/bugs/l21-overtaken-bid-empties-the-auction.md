# L21: two bids that overtook each other emptied the auction

**Found by** a tester (a model), on running relays and a gateway. It came with the fix of [M25](m25-held-to-a-lowered-bid.md), and was never released.

**How it showed.** 1000 was stored. 1001, with sequence 3, came 5 ms before 999, with sequence 2. Every relay then said that there was no bid for as long as the 1001 took to be simulated.

**Cause.** The 999 was refused as stale, and so counted as a refused lowering. Its cut is immediate, and does not spare an auction's last bid.

**Fix.** A stale offer cuts nothing while the builder's latest offer is unanswered.

**A mistake.** At first it never cut. A tester (a model) then had a withdrawal overtaken by a raise that failed, and the old bid was served for 2 s, as in v0.6.0. `TestAnOvertakenLoweringCountsOnceWhatOvertookItHasFailed` shows that.
`stale_sequence` waits for no quorum, so such a withdrawal is still lost if its relay dies before the cut.

**Test.** `TestAnOvertakenLoweringLeavesTheAuctionItsLastBid` fails without the fix.
