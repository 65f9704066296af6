# X11: a delivered block has no row if no node shows it within two slots (open)

**Found by** a reader of the project's records (a model). It is what [an earlier fix](n-row-after-kill.md) left.

**How it shows.** A relay dies just after its node has broadcast a block, and every voter's node is then down for two slots. The block is never listed as delivered.
It also took only the death if every node was Grandine, and such a network [now sells nothing](d13-late-payloads.md) before Gloas.

**Cause.** Voters follow a claim only until its trial lapses, and keep claims only for the slots in the window.

**To try.** Store the sales whose trials lapse with no node's answer, and look them up by root once a node works. The chain alone will not do, as another relay may have sold the same block.

**Test.** `TestABlockIsRecordedThoughEveryNodeIsDownUntilItsSlotIsLongOver` is expected to fail.
