# Y8: a bid waits for a grant after an overload has ended

**Fixed** by [the controller](../one-controller.md), which has no rest. Found by the simulator, at seed 250008110486 of 03c9755b, where a small bid had no grant for 1.4 s after relays were starved.

**Cause.** A scheduler [rests](s10-collapse.md) for the longest backlog since its last grant, for up to 2.5 s. It goes by the size of earlier bids, since a want gives none. That seed now plays differently, so this is the cause of the test below, and probably of the seed.

**Test.** `TestABidIsGrantedSoonAfterAnOverloadHasEnded` was expected to fail, and now passes.

**Failed attempt.** The rest was ended once there had been no backlog for 200 ms. In S10's case 9%, 42% and 34% of headers were then refused, against 8%, 6% and 46%.
The runs are too noisy to show that it is harmless. A refused header costs more than a late bid, so it was left out.

**A second failed attempt.** [Turns for the regions](s10-collapse.md#regions-take-turns) replaced the rest and passed the test. They lost sales, and were undone.
