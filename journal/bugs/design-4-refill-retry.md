# design 4: a retry passes the target and the limit (fixed)

**Found by** a tester (a model). It read the code, and showed in a unit test that a dropped deposit was sent again to a full stake, under a limit that had been lowered. Each failed send also raised the tip.

**Cause.** A retry repeated the noted amount, and outbid the noted fees.

**Fix.** Every try works its amount out afresh. Fees outbid only a try that the node's pool has.

**Cost.** None.

**Test.** `TestARetryObeysALimitThatWasLowered`, and two rows of `TestTheStakeIsRefilledOnceWhateverTheNodesDo`.
