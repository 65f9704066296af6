# X11: a delivered block had no row if no node showed it within two slots

**Found by** a reader of the project's records (a model). It is what [an earlier fix](n-row-after-kill.md) left.

**How it showed.** A relay died just after its node had broadcast a block, and every voter's node was then down for two slots. The block was never listed as delivered.
The death alone did it if every node was Grandine, and such a network [now sells nothing](d13-late-payloads.md) before Gloas.

**Cause.** Voters followed a claim only until its trial lapsed, and kept claims only for the slots in the window.

**Fix.** A voter keeps each sale that leaves the window with no row. Once its node works, it asks for the block three times, a slot apart. The chain alone would not do, as another relay may have sold the same block.

Claims were only in memory, so the row was still lost if every machine lost power first. From level 7 each voter also writes a claimed sale to its `sales` folder, and takes back those with no row at its start.
It looks for those over a thousand slots, since a tester found that three looks ended before the nodes had caught up.
Nothing waits for that write, which has the time that the vote takes to return and the node to broadcast.

**Tests.** `TestABlockIsRecordedThoughEveryNodeIsDownUntilItsSlotIsLongOver` and `TestABlockIsRecordedThoughEveryMachineLosesPowerAsItIsPublished`. Running relays showed the second, on disks whose power was cut.

**Cost and what is left.** One small synced file in each slot. If every machine loses power before any voter's write has ended, there is no row.

**A changed test.** The new looks shift the random run of `TestStateStaysFlatOverManySlots`. Its last block then had only staged copies, and the 10 s search for its bid was still under way at the measurement: 1,540 elements against 1,293, and 1,342 and 1,339 later on.
The test now waits up to ten more slots for such tasks to end. Its seed and bound are unchanged.
