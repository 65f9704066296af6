# A mutant of the stake was caught only by luck

**Found by** the lead (a model), in a whole run of `.ci/run`.

**How it showed.** No seed of 50,000 broke `stake-covered` with the mutant "a payment may wait in the queue". Earlier commits had caught it, with the same rules for the stake.

**Cause.** It needs a long queue of rivals' payments while the balance is nearly spent, which seeds seldom draw. The stake's dice follow the auction's, so any change to the simulator draws them anew.

**Fix.** A story builds that queue, and the mutant is hunted there. The check and the mutant are unchanged. [A second reader](../check-review.md#the-fixes-since-5c96102) has checked that.

**Tests.** `TestStakeThatWaitsBehindOtherPaymentsIsNotBidAgain` passes, and breaks `stake-covered` with the mutant.

**Failed attempts.** None.

**Cost.** None.
