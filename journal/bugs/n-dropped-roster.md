# New voters forgot an agreed roster when they were given the next

**Found by** a sweep of the simulator, seed 330048297.

**How it showed.** Version 2 was agreed just as its new voters were cut off and given version 3. From its first slot every relay refused, and status asked for `tollgate recover --lost-disks`, though no disk was lost.

**Cause.** A relay holds one roster that is not known to take over, so those voters dropped version 2 with their record of it. When they took it up again they were no witnesses, and they were a quorum of it.

**Fix.** A relay that drops a roster for its successor keeps the record in memory. If that roster turns out to be in force, it goes on from there as after a reboot.

**Tests.** `TestNewVotersThatDroppedAnAgreedRosterNeedNoOperator` fails without the fix. The seed now passes. It was not tried on running relays.

**Failed attempts.** Keeping version 2 in place of version 3 was considered and not built: a relay that was down through both changes would not know version 3's relays.

**Cost.** None. If such a quorum also restarts before it hears of the agreement, the record is lost, and it still waits for that command. That is open, as N16: `TestNewVotersThatDroppedAnAgreedRosterAndRestartedNeedNoOperator` is expected to fail.
