# A ballot kept verdicts that went stale

**Found by** a review of the design (a model), as its bugs 1, 2 and 7.

**How it showed.** A block with the votes that came under 600 ms before its envelope was due waited for slow disks, and got none. A block that a quorum had called late stayed refused after a slower voter showed it to be timely. And a slow search used up the wait for disks.

**Cause.** The ballot stored `late`, `refusal` and `keepBy` as the block came or as votes did, and only some events cleared them.

**Fix.** It now stores only what each voter said, and when votes were first asked for. Lateness, the refusal and the wait are worked out from those at each step, and the wait from the deadline that holds then.

**Cost.** With stalled disks the 600 ms run from the claim, and not from the block's arrival.

**Tests.** `TestSlowDisksDoNotCostABlockWithTheVotesItsLastMoments`, `TestASlowVotersWordOverturnsAQuorumsThatABlockIsLate` and `TestASlowSearchLeavesDisksTheirTime`.
