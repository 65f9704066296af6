# X11: a delivered block had no row if no node showed it within two slots (partly fixed)

**Found by** a reader of the project's records (a model). It is what [an earlier fix](n-row-after-kill.md) left, and only the simulator has shown it.

**How it showed.** A relay died just after its node had broadcast a block, and every voter's node was then down for two slots. The block was never listed as delivered.
The death alone did it if every node was Grandine, and such a network [now sells nothing](d13-late-payloads.md) before Gloas.

**Cause.** Voters followed a claim only until its trial lapsed, and kept claims only for the slots in the window.

**Fix.** A voter keeps each sale that leaves the window with no row. Once its node works, it asks for the block three times, a slot apart. The chain alone would not do, as another relay may have sold the same block.

**Test.** `TestABlockIsRecordedThoughEveryNodeIsDownUntilItsSlotIsLongOver`.

**Still open.** Claims are not synced, so the row is lost if every voter's machine also loses power before a node is back. A sync would put a quorum's disks on the proposer's path.
`TestABlockIsRecordedThoughEveryMachineLosesPowerAsItIsPublished` is expected to fail.
