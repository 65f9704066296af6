# A34: a power cut as a bid is stored can make a sound folder doubt itself

**Found by** a tester (a model) of the operator's tools, at c3ed6385. It is a cost of [A23's fix](a23-damage-after-a-crash.md).

**How it showed.** One region of three was down, and the other two lost power while they stored a bid. That took 2 to 10 timed cuts, in each of three runs.
Auctions went on, but lists of earlier bids got 503 until the third region returned.

**Cause.** A pack and its new length in `ends` are synced side by side. If only the length arrives, the pack looks as if it had been cut short after its sync.

**Tried.** Syncing the length after the pack makes the new test pass. But every bid then waits for two syncs, which fails `TestEveryBidWaitsForOneSyncAndNoReadForAny` and `TestAPutWaitsForTheTimeOfOneSync`.
Those guard [sales on slow disks](../one-sync.md), which matter more than lists, so it was undone. A23's fix stays, since that bug lost bids.

Doubting only that pack's slot was not built. A pack that has lost its first record names no slot, and the folder's mark of a refill has no range.

**Test.** `TestAPowerCutDuringAPutIsNotTakenForALoss` is expected to fail.

**Fixed, but for the slot that was being written.** Earlier slots have [records](../slot-records.md), which need no stored bid. The file of ends now names each pack's slot, so the doubt covers no other open slot either.

That one slot is refused until the third region returns, as is a query by builder that reaches it. With one sync, a torn last record leaves the same bytes as an acknowledged one that was then damaged.
So the old test and `TestALossJustAfterACrashIsNoticed` asked for opposite answers on one disk. It is now `TestAPowerCutDuringAPutPutsOnlyItsSlotInDoubt`, with `TestAPowerCutDuringAWriteLeavesEveryOtherSlotListed`.

That refusal is still open, and `TestTheSlotThatWasBeingWrittenIsListedAfterAPowerCut` is expected to fail.
