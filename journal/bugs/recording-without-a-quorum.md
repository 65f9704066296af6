# A recording was tried again with no quorum in reach (fixed)

**How it showed.** Seed 7302466 failed `bounded` at 7724d881: a voter that was cut off for good still had a task 15 s later.

**Cause.** A row in doubt is tried again once a voter that may end the doubt is in reach. A voter that is still recovering awaits itself, and is always in its own reach.
So it asked every voter five times a second for another 10 s, though it writes nothing without a quorum's replies. Each try also spent one of the 13 that it has.

**Fix.** It waits for a quorum too. The test is `TestARecordingIsNotTriedAgainWithoutAQuorumInReach`.
