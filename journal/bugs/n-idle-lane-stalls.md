# A blob check of low priority stalled its whole relay

**Found by** CI on a busy machine. `TestARunCrossesFromFuluToHezeUnderFaults` had 7 of 255 headers refused or over 200 ms, on seed 650997125.

**How it showed.** That seed failed again in one of two runs on four cores beside four busy loops. Both failures began in slot 2, at relays that were taking in bids with blobs.
For one date they took 186 to 267 ms, and the other two relays 55 and 69. In traces of other such runs, a relay's reader of packets waited up to 153 ms for one of Go's threads.

**Cause.** Checks used [the last core at nice 10](../cold-bids.md). With full cores the kernel leaves that thread waiting, and it holds one of Go's slots meanwhile, with that slot's timers.
A devnet relay has two slots, and a second check took the other.

The first guess was [Y4's shorter lead](y4-refusals-as-regions-die.md). That moved the median, but its own table shows no longer p99 while bids come.

This is `BenchmarkNineBlobs` for a relay with two cores, on four that it shares with eight busy loops. Each figure is one run, in ms.

| Checks | Go's threads | Nine blobs | Urgent work p99 |
|---|---|---|---|
| Two, one at nice 10 | 2 | 238, 221 | 122, 98 |
| | 3 | 180, 177 | 51, 43 |
| | 6, the default | 166, 177 | 75, 74 |
| Two | 2 | 130 | 36 |
| **Two** | 6 | 105, 112 | 19, 15 |
| **One** | 2 | 125, 113, 111 | 23, 19, 19 |

**Fix.** Every check has the usual priority. They use each core, but never Go's last thread.

**Test.** `TestChecksUseEveryCoreButNeverTheLastThread`. The end-to-end test is unchanged. A machine that is busy enough can still fail it, which is [S10](s10-collapse.md).

**Cost.** A relay with no [spare threads](../../docs/dev/serving.md#threads-and-memory) checks blobs on one core fewer. With them, a flood of blobs competes evenly for the last core.
