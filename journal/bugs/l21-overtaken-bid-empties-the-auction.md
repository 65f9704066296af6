# L21: two bids that overtook each other emptied the auction

**Found by** a tester (a model), on running relays and a gateway. It came with the fix of [M25](m25-held-to-a-lowered-bid.md), and was never released.

**How it showed.** 1000 was stored. 1001, with sequence 3, came 5 ms before 999, with sequence 2. Every relay then said that there was no bid for as long as the 1001 took to be simulated.

**Cause.** The 999 was refused as stale, and so counted as a refused lowering. Its cut is immediate, and does not spare an auction's last bid.

**Fix.** A stale offer cuts nothing. What overtook it ends the earlier bids, by the rules for any replacement that is taken.

**Test.** `TestAnOvertakenLoweringLeavesTheAuctionItsLastBid` fails without the fix.
