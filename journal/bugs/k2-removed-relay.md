# K2: status cleared the deletion of a removed relay that had the only copies

**Found by** a tester of roster changes (a model), on running relays of 5c96102.

**How it showed.** One voter was replaced, and another lost its disk as the change took over. Status showed no note and `REPAIR` 0, and 5 to 7 of 12 acknowledged bids read back as `unknown_bid`.

**Cause.** Repair started afresh with the new voters alone, on the assumption that those who stay keep their disks. An audit cannot miss a bid that nobody lists.

**Fix.** A voter keeps a retired roster as a `membership.Former`, on disk, until its audit is whole. Audits ask the former voters too. Inventories say whether a disk has been refilled, so an auditor knows whether it can do without a silent one. Meanwhile the voter's replies deny no old bid. The transport hears a removed relay on the repair channel only.

**Tests.** `TestARemovedVoterIsASource`, `TestASilentFormerVoterIsWaitedForOnlyIfItMayHaveALastCopy`, `TestAFormerRosterIsKeptOverRestartsUntilRepairIsWhole`, `TestARelayThatHasLeftIsHeardOnlyForRepair` and `TestABidThatOnlyAFormerVoterHasIsNeverDenied`.

**Failed attempts.** At first a removed relay answered only the members of the roster that it ran under. One that was cut off as its last slots ended never retired that roster, so it greeted a new voter but gave it no list, and that voter's audit never ended. The simulator's story showed it. Having the leaver audit for itself was considered and not built: a wiped voter does not know a removed relay's key, so the leaver might never reach a quorum.

**Cost.** A removed or replaced key can answer repair until the audit ends. For as long, a read-back of an old bid that nobody has gets `unavailable` and not `unknown_bid`. If a former voter is dead and another disk was lost, `REPAIR` stays above 0 until an operator says that the voter is gone. The store keeps the slot of its last refill in the name of one more empty file.

**A second fix.** The first gave a silent former voter up after an hour, though it might have the last copy. Now no silence is long enough: status names the voter, and only `tollgate recover --without` gives it up.
`TestARemovedVoterWithALastCopyIsNeverGivenUp` failed before. `TestOnlyAnOperatorGivesUpAVoterThatMayHaveALastCopy` and `TestAnOperatorCanNameAFormerVoter` cover the command.
On running relays that alone left a new voter waiting for ever, since a removed one that had missed the change did not know its key. So a voter that has let a former roster go says so in its inventories
(`TestANewVoterTakesAnothersWordThatAFormerOneIsDrained`). That word is [now on disk](n-unseated-knower.md).
