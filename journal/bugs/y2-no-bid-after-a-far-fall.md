# Y2: an auction of replaceable bids has none for a moment (open)

**Found by** a reader (a model), in a run with [2.16% of a burst empty](lanes-no-bid.md#the-full-scenario).

**Causes.** That run's gaps were all in slots with a reorg, which is [Y1](y1-no-bid-after-a-late-reorg.md). Replacing adds nothing there: on five running relays, the first header after a reorg came in 176 to 183 ms
with firm bids, and in 153 to 179 with replaceable ones, four times each.

The other gap needs no fault. An auction's last bid is cut once its builder has stayed over 2% below it for 150 ms, and the lower one may take longer to store.

**Test.** `TestAnAuctionHasABidWhileItsOnlyBuilderLowersFar` is expected to fail.

**Failed attempt.** The last bid was always kept until the next was stored. That test then got a bid, but it was the one that its builder had cancelled, which could stay on sale for 2 s.
Builders are promised otherwise, and `TestALastBidThatIsLoweredFarIsNotKept` and `TestALastBidOutlivesADipThatIsSoonOver` failed. The only other bid is not yet stored, so what is left is to hold the request, as failed for Y1.

The [changes to headers after a loss](../headers-after-a-loss.md) do not touch this, and nothing further was tried with them. Its test still fails.
