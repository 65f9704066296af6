# A23: damage just after a crash passed for a torn write

**Found** by a tester, a model, on running relays, also of v0.6.0. A voter was killed within a second of storing bids, and its newest pack was damaged or removed before it restarted.
While their other holder was down, the slot's list was `200 []`. When that holder returned with its archive failing, and was wiped with `REPAIR` at 0, all 6 acknowledged bids were lost.

**Cause.** The index is synced about once a second. A start stopped at the first bad record beyond it, and reported no loss, so the voter passed for whole.
The index's own log had the same fault. If it lost its end after a pack had been sealed, nothing missed that pack's bids.

**Fix.** No bid counts as stored until its pack's new length is synced in a second file, `bids/ends`. A start that replays less, or cannot read that file, counts the disk as having lost bids.
Each sync of the index is now tallied, as the tables' are.

| Option | Result |
|---|---|
| Name the next pack in the index, and look for sound entries after a bad one | Built first. It missed a pack that was cut short, and damage to the last entry |
| Doubt the disk after every crash | Not built. Each kill would count as a loss, so a quorum that restarts would refuse lists until every voter is back |
| Sync the index after each pack | Not built. A slow disk would delay each bid twice, which [one sync](../one-sync.md) ended |
| Sync a small file beside each pack, at the same time | Chosen |

**Tests.** `TestALossJustAfterACrashIsNoticed`, `TestALossFromTheIndexsLogIsNoticedOnceItsPacksAreSealed` and `TestAPutWaitsForTheTimeOfOneSync`.
`TestWaitingPutsShareSyncs` still allows four groups, which are now eight syncs.

**Cost.** `BenchmarkPut` took 1.82, 1.68 and 1.58 ms, alternating with 1.44, 1.24 and 1.07 ms before, on three cores of a busy machine.
A loss of power between the two syncs can make a voter doubt itself for nothing. It then sells as before, and vouches for no list until repair has checked it.

**A regression.** A tester found that a run of v0.6.0 left the ends stale, so a sound folder doubted itself. A clean stop now clears them, and a start also looks among the sealed packs (`TestARunOfV060IsNotTakenForALoss`).
The doubt remains if the relay was killed, and v0.6.0 has deleted those packs since.

The same tester lost 6 bids to a power cut and a flipped bit in the index's log, as the tally was never synced. Every database's now is (`TestALogThatLosesItsEndAfterAPowerCutCountsAsDamage`).
A write to a table therefore waits for two syncs in turn. That was not timed.
