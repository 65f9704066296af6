# stake 3: the refill sends one deposit again and again (fixed)

**Found by** a tester (a model). With a beacon node that had stalled, or after six empty slots, the running command took a stake with a target of 12 ETH to 30. Another tester showed the same on go-ethereum's chain (reports-2 1).

**Cause.** Four slots on the clock were taken as proof that the balance had the last deposit, and the head's age was never read.

**Fix.** See [the refill's new rules](../refill-by-the-chain.md). A deposit is in flight until the head's branch has its outcome, and an old head is refused.

**Cost.** No refill while the beacon node's head is over four slots old.

**Test.** `TestTheStakeIsRefilledOnceWhateverTheNodesDo` and `TestNoMixOfFaultsPassesTheTargetOrTheLimit`.
