# stake 12: a resume after 32 unread epochs drops takings in silence (fixed)

**Found by** a tester (a model). On running relays the takings were 0.1 ETH, and should have been 0.5.

**Cause.** The resume moved the book past sales that it had not counted.

**Fix.** If the skipped slots have a sale, [the stake's history](../stake-history.md) says so, and the takings are called partial from then on.

**Not chosen.** Adding the skipped rows. A row says neither that the stake paid nor that the chain kept the block.

**Cost.** The takings' metric is then left out for good. The books have the exact figure.

**Test.** `TestTakingsThatAResumeSkipsAreCalledPartialForGood`.
