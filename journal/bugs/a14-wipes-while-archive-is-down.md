# A14: bids that waited for the archive were not repaired

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c, after another had read it in the code. With the archive down, voters were wiped or replaced in turn, with `REPAIR` at 0. Up to 23 of 24 acknowledged bids were lost.

**Cause.** An empty disk has nothing to archive, so its retention disowned every overdue slot. Audits then took those bids for expired. An inventory also disowns one slot more than has expired, which was the very slot that waited.

**Failed attempts.** Two fixes went by the voter's own disk: expire nothing during a refill, and nothing beyond the newest upload. Testers lost 24 of 24 bids after the first. The second left a voter whose uploads were ahead.
They remain only for level 6, where no poll can be sent.

**Fix.** With an archive, a slot expires at a relay only once a poll has shown that each of its bids is in one (`core/repair/poll.go`). That holds unless the voters that wait, are silent or have lost bids are a quorum of some roster.
What a relay has checked goes back whenever an earlier slot gains a bid. What a start on a full disk, or level 6, has disowned is taken back.

Waiting for every voter was not chosen, since one relay's bad key would then fill every disk.
A tester found that one dead voter and one flipped bit stopped all retention. So a quorum now goes on without a voter that has been gone for a minute, and takes its slots back if that returns (`TestRetentionDoesWithoutAVoterUntilItReturnsWithALastCopy`).

**Tests.** `TestAVoterWhoseUploadsAreAheadDisownsNoSlotThatWaits`, `TestWipesLoseNoBidThatWaitsForTheArchive`, `TestOneVotersArchiveFillsNoOtherDisk`, and the seeds of `internal/lab/aging`.

**Cost.** A few small messages to each voter in each slot, and up to one more listing of the archive. A voter deletes nothing while a quorum's archives are down, or while a quorum has no archive and keeps its bids.
