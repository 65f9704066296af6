# New voters forgot an agreed roster when they were given the next

**Found by** a sweep of the simulator, seed 330048297.

**How it showed.** Version 2 was agreed just as its new voters were cut off and given version 3. From its first slot every relay refused, and status asked for `tollgate recover --lost-disks`, though no disk was lost.

**Cause.** A relay holds one roster that is not known to take over, so those voters dropped version 2 with their record of it. When they took it up again they were no witnesses, and they were a quorum of it.

**Fix.** A relay that drops a roster for its successor keeps the record. If that roster turns out to be in force, it goes on from there as after a reboot.

**Tests.** `TestNewVotersThatDroppedAnAgreedRosterNeedNoOperator` fails without the fix. The seed now passes.

**Failed attempts.** Keeping version 2 in place of version 3 was considered and not built: a relay that was down through both changes would not know version 3's relays.

**The rest of it (N16).** The record was at first kept only in memory, so a quorum that also restarted still waited for that command. It is now saved with the successor's record in `voter.json`.
It is deleted in the save that takes the roster up again, and in a folder that is a copy or that a peer shows to be old. So it is trusted just when it would have been had the roster stayed in hand.
`TestNewVotersThatDroppedAnAgreedRosterAndRestartedNeedNoOperator` was the expected failure, and now demands the next change too. `TestADroppedRosterOutlastsARestartButNoCopy` has the guards.
On seven running relays, with the four new voters rebooted, d4389a9 refused until the case ended. With the fix all serve, and go on to version 3.

**Cost.** A key `Dropped` in `voter.json`, which earlier releases ignore and delete.
