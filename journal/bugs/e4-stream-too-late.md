# E4: a short pause told a proposer not to sign

**Found by** a tester (a model), on v0.6.0. A relay that paused for 150 ms at a long stream's last moment closed it with 1008 `too_late`.

**Cause.** As in [E3](e3-stream-of-a-blocked-leader.md). The last look came after the last call for headers.

**Fix.** It closes with 1013. There is no cost.

**Test.** "a late last look" in `TestABidStreamSendsEachWinnerUpToOneMoment`. Without the fix it closes with 1008 `too_late`.
