# A delivery could take over a second when one link was left

**Found by** playing the simulator's stories on other dice. `TestARegionDeliversInASecondThroughItsOnlyLink` passed on its two seeds, and failed on 3 of 10 other pairs.

**Cause.** A region is cut off from all but one other as a signed block arrives. Each retry of the claim went round by a random voter, and only one in five was in the region that could be reached. A quorum then needed up to eight rounds.

**Fix.** Two retries of three go round by a far voter that has answered the same question. The third is still random, for a relay whose neighbours have links that it lacks.

**Test.** `TestARetryGoesRoundByAVoterThatHasAnswered` plays 30 seeds, and failed first.
