# A14: bids that waited for the archive were not repaired

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c, after another had read it in the code. With the archive down, voters were wiped or replaced in turn, with `REPAIR` at 0. Up to 23 of 24 acknowledged bids were lost.

**Cause.** An empty disk has nothing to archive, so its retention disowned every overdue slot. Audits then took those bids for expired. An inventory also disowns one slot more than has expired, which was the very slot that waited.

**Failed attempts.** Two fixes went by the voter's own disk: expire nothing during a refill, and nothing beyond the newest upload. Testers lost 24 of 24 bids after the first. The second left a voter whose uploads were ahead.

**Fix.** With an archive, a slot expires at a relay only once a poll has shown that each of its bids is in one (`core/repair/poll.go`). That holds unless the voters that wait, are silent or have lost bids are a quorum of some roster.
What a relay has checked goes back whenever an earlier slot gains a bid. What a start on a full disk, or level 6, has disowned is taken back.

Waiting for every voter was not chosen, since one relay's bad key would then fill every disk.
A tester found that one dead voter and one flipped bit stopped all retention. So a quorum now goes on without a voter that has been gone for a minute, and takes its slots back if that returns (`TestRetentionDoesWithoutAVoterUntilItReturnsWithALastCopy`).

**At level 6** the poll goes as a query for an inventory, whose `KeepsFrom` at v0.6.0 never passes its archive (`core/repair/earlier.go`). So an upgraded voter disowns nothing that waits.
A voter of v0.6.0 still does, and no message can make it take a copy. Upgraded voters keep `REPAIR` above 0 while so many disown a slot that audits pass over it, and some voter has yet to archive it. They also do so for three slots after one of those is refilled, when that may not show yet.
To expire nothing at level 6 was not chosen, since a network may be held there for weeks.

**Tests.** `TestRepairIsPendingWhileVotersOfV060DisownABidThatWaits`, `TestAVoterWhoseUploadsAreAheadDisownsNoSlotThatWaits`, `TestWipesLoseNoBidThatWaitsForTheArchive`, `TestOneVotersArchiveFillsNoOtherDisk`, and the seeds of `internal/lab/aging`, at both levels.

**Cost.** A few small messages to each voter in each slot, and up to one more listing of the archive. A voter deletes nothing while a quorum's archives are down, or while a quorum has no archive and keeps its bids.
At level 6 each voter polls once a second. While most regions are on v0.6.0, one of its voters with a longer `retention` looks like one that waits. `REPAIR` then stays above 0, and upgraded voters keep their bids as long.

With two of three voters on v0.6.0 and the archive down, wipes in turn lost 18 of 24 bids on running relays before this, and none after.
A tester then lost 4 of 6: v0.6.0 also declines the slot at which it waits itself, and the first rule took that for skew. `REPAIR` now also counts such voters getting no further for two slots.

**What is left.** Those bids stay short of copies until the archive is back or the voters are upgraded. `TestABidThatWaitsIsRepairedBesideVotersOfV060` is expected to fail.

**Ended** with level 6, which no relay speaks any more: see [one protocol](../one-protocol.md). The code that worked around v0.6.0 and its tests are deleted.
