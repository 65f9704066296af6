# E21: a refused lowering does not end a higher bid that another relay is still checking (open)

**Found by** a tester (a model), on running relays of c3ed6385. It is what [M25](m25-held-to-a-lowered-bid.md) left.

**How it showed.** A builder sent 500 to one relay, whose simulator took 700 ms, and 60 ms later 100 to another, which refused it for the cap. The 500 was served for dates 520 to 670 ms after that refusal.
With the second relay killed after its answer, it was still on sale 3 s later.

**Cause.** A cut names a sequence and no value. So a relay cuts only for the higher bids that it knows of, and hears of another relay's once it is valid. Until then the lowering is in its memory alone.
If one relay has both bids, its cut comes before the higher one lands (`TestARefusedLoweringEndsABidThatItsRelayIsSimulating`).

**Test.** `TestARefusedLoweringEndsABidThatAnotherRelayIsSimulating` is expected to fail.

**Failed attempts.** Each passed that test, and left an auction without a bid that nobody had lowered.

| A final refusal waited for a cut of | What failed |
|---|---|
| Every earlier bid | `TestARefusedReplacementEndsOnlyABidThatItLowers`. Builders that all raise past a cap would empty the auction, with no fault |
| Every earlier bid, unless one that is no higher is on sale | `TestRaisesThatOneRelayRefusesEndNoBidThatAnotherIsSimulating`. Cuts outrun simulations, so none of 20 valid bids was left. By the code, the bug also stays wherever a bid is spared |

A third was landed and undone. Where a refused offer needed a cut anyway, that reached up to its own sequence, or to the next bid known to be no higher. A tester (a model) then saw it end a valid lower bid that the relay had yet to hear of,
and leave the auction empty, even over one connection. `TestARefusedLoweringLeavesALowerBidThatAnotherRelayIsSimulating` fails with it.
In `TestARefusedLoweringEndsABidThatAnotherRelayIsSimulatingThoughALowerOneStands`, which is expected to fail, no cut can end the higher bid and spare the lower.

**Not built.** The second cut could wait 800 ms, as a taken bid's does. Every such refusal would then be a second old, and an `abandoned_parent` may be false by then.
A cut that names a value would be exact, but it is a new kind of step in a lane, and needs a new level.
