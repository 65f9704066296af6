# A14: bids that waited for the archive were not repaired

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c, after another had read it in the code. With the archive down, voters were wiped or replaced in turn, with `REPAIR` at 0. Up to 23 of 24 acknowledged bids were lost.

**Cause.** An empty disk has nothing to archive, so its retention disowned every overdue slot. Audits then took those bids for expired. An inventory also disowns one slot more than has expired, which was the very slot that waited.

**Fix.** With an archive, a slot expires at a voter only once repair has brought it all that it should have. A follower goes no further than its last bid. Each of a bid's first holders then keeps its slot, is being refilled, or has archived it. Retention also stays a slot behind the archive.
Asking only that the archive answers would not cover one that is full or slow.

A second tester still lost 24 of 24 bids, where the new quorum needed voters that had never held any, or whose disks had been full. So no voter now disowns a slot beyond its own newest upload, and it goes back to archive what repair puts there.

**Still open.** A voter whose uploads are ahead of the holders', with its own archive or in a backlog, still disowns their slots. If a change then needs it in a holder's place, the bids are left short with `REPAIR` at 0.
A call that asks each voter for its first waiting slot was written, and left out since it needs a new level. `TestAVoterWhoseUploadsAreAheadDisownsNoSlotThatWaits` is expected to fail.

**Tests.** `TestAVoterWithNothingToArchiveDisownsNoSlotThatWaits`, `TestWipesLoseNoBidThatWaitsForTheArchive` and `TestAFollowerDisownsNoSlotThatItMayBeGivenToArchive`. The simulator has no retention.

**Cost.** With an archive, a voter deletes nothing during a refill or its start's audit, unless its disk is full.
