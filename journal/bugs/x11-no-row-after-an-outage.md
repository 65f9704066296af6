# X11: a delivered block had no row if no node showed it within two slots

**Found by** a reader of the project's records (a model). It is what [an earlier fix](n-row-after-kill.md) left.

**How it showed.** A relay died just after its node had broadcast a block, and every voter's node was then down for two slots. The block was never listed as delivered.
The death alone did it if every node was Grandine, and such a network [now sells nothing](d13-late-payloads.md) before Gloas.

**Cause.** Voters followed a claim only until its trial lapsed, and kept claims only for the slots in the window.

**Fix.** A voter keeps each sale that leaves the window with no row. Once its node works, it asks for the block three times, a slot apart. The chain alone would not do, as another relay may have sold the same block.

Claims were only in memory, so the row was still lost if every machine lost power first. From level 7 each voter also writes a claimed sale to its `sales` folder, and takes back those with no row at its start.
It looks for those over a thousand slots, since a tester found that three looks ended before the nodes had caught up.
Nothing waits for that write, which has the time that the vote takes to return and the node to broadcast.

The power can still fail first. A voter that starts without its memory now keeps its last three slots in that folder, and asks the chain for their blocks (`core/delivery/forgotten.go`).
If one is a stored bid's, has no row, and no quorum has run since its slot, it gets a row with `sale_inferred`. Any other row replaces that.

To hold each vote until its sale is synced was not built. Disks that stall after a header is signed would then cost the proposer its block, which is worse than a missing row.

**Tests.** `TestABlockIsRecordedThoughSlowDisksLosePowerAsItIsPublished`, `TestAPublicBlockIsPerhapsDeliveredOnlyIfNobodyKnows`, `TestASupposedSaleIsListedAsSuchUntilAnyRelayKnowsBetter`,
`TestABlockIsRecordedThoughEveryNodeIsDownUntilItsSlotIsLongOver` and `TestABlockIsRecordedThoughEveryMachineLosesPowerAsItIsPublished`. Running relays showed the second, on disks whose power was cut.

**Cost and what is left.** One small synced file in each slot. Three more at a start after a reboot. Such a block that is also orphaned has no row, as nothing then remembers it.

**A changed test.** The new looks shift the random run of `TestStateStaysFlatOverManySlots`. Its last block then had only staged copies, and the 10 s search for its bid was still under way at the measurement: 1,540 elements against 1,293, and 1,342 and 1,339 later on.
The test now waits up to ten more slots for such tasks to end. Its seed and bound are unchanged.

**Last fix.** A payload now waits up to 600 ms for a quorum to sync its sale, and the look at the chain is gone ([sales.md](../sales.md)). The sale lists the bids known to be valid or pledged, so a staged copy gets its row too.
No row is another relay's sale. What is left is a trade-off: if no voter's disk syncs in that time, and all lose power before one does, the block has no row.

**Worse than v0.6.1 in one case.** If no disk syncs the sale in those 600 ms and every voter then loses power, v0.6.1 found the block on the chain and listed it with `sale_inferred`. This release has no row.
Relays then see just what they would if another relay had sold the block, so the same look brings [E24](e24-row-after-one-reboot.md)'s false rows back. `TestABlockIsRecordedThoughNoDiskSyncsBeforeAllLosePower` is the expected failure, and `TestABlockSoldElsewhereHasNoRow` the other side.

**Mended from Gloas on.** A Gloas block bears the network's signature, so the chain does show whose sale it was. As it starts, a relay looks at the last three slots for which it has bids and no row (`relay/signed.go`).
A block there with the network's bid, and a stored bid's seal, is taken for a kept sale. It gets its row once a node shows its payload. `TestAGloasBlockIsRecordedThoughNoDiskSyncsBeforeAllLosePower` failed first, on running relays. An orphaned block still has no row.

**Why nothing mends it before Gloas.** Take two runs that are the same until the proposer has signed a block that was bid both here and at another relay. In one it sends the block here, and in the other there.
No disk syncs from then on, and every machine loses power. The disks are now the same in both runs, and so is the chain, since such a block names no relay. Any rule writes the same row in both, or none, and is wrong in one.
Those runs are the two tests above. Writing each offer down first does not part them, as both have the offer. Only withholding the payload does, which costs the proposer its block.
