# A restarted voter spoke twice for old dates (fixed)

**Found by** a [sweep of seeds](../last-seeds.md), in seed 1000082015251 of v0.7.0. No date had two winners.

**Cause.** A voter was silent for 511 ms after its start, and then spoke for every date from 211 ms after it. A last run whose clock was fast had spoken for some of those, and its word came late.

**Fix.** It never speaks for the dates of its silence. That allows for 300 ms between the two runs' clocks. A larger error with a late word is outside P5, which needs right time. Covering it would need each word's end in a checkpoint, which was not built.

**Cost.** When a quorum restarts together, 300 ms more of dates that are past by then have no winner.

**Test.** `TestARestartedVoterAllowsForAClockThatWasFast`.
