# When every disk is slow

## The problem

At 81f556c, `kestrel-worst` on one machine often stalled for seconds in its third slot, and the slot's best bid ended
`unavailable`. I sampled `/proc/diskstats` and `/proc/pressure`, timed a 4 KB sync and a fresh megabyte of memory every
40 ms, and read each relay's metrics after each slot. The machine was a quiet 32-core VM.

| | Healthy slots | Stalled slots |
|---|---|---|
| Written, MB/s | 600 to 1,400 | 400 to 500, with the disk always busy |
| A bystander's slowest sync each second, ms | Mostly under 20 | 200 to 1,435 |
| Mean `disk_write_seconds`, ms | 11 to 24 | 470 to 3,665 |
| Collections a slot after the first, all relays | 153 to 158 | 139 to 185 |
| Memory pressure | None | None |

Two controls settled it. Twelve plain writers, syncing 1.5 MB each with no relay running, got 2,300 MB/s for 12 GB and then
**435 MB/s**. And with its data in memory the devnet did not stall (one run, void for lateness). So the VM's disk slows to a
fifth after some gigabytes, and the scenario wrote 8 GB a slot, most of it before the burst. That explains the third slot.
[I had ruled the disk out](cpu.md) on a run too short to reach the limit.

A slow disk should only have made bids later. Three things made it a collapse:

- A gate never waited more than 160 ms, so that a dead relay could not shut it. Five gates then write 560 MB/s at least.
- A launch over a second late was forgotten as lost, so the longest queues counted for nothing.
- A lead asked more voters to write whenever a sync took over 56 ms. A launch's 12 copies became 15 to 17, and 22 in the simulator.

## Options

The simulator got a volume that all 40 disks share. Bids rise for 8 s, 100 a second, with 1.5 MB new in each. The table has
the longest wait for the volume, in ms, over three seeds. Bold is where bids ended `unavailable`. Each row builds on the one
above, except that the last four are alternatives. All but the first and last pace by bytes at 15 MB/s.

| Design | 900 MB/s | 450 | 300 | 150 |
|---|---|---|---|---|
| Before | 854 | **3,686** | **12,229** | **35,620** |
| Pace by bytes, and let large launches be spaced by up to 1 s | 604 | 2,084 | **3,588** | **12,919** |
| A lead waits for one holder, and then as long again | 106 | 980 | 1,672 | **4,194** |
| Space turns by three quarters of the delay, not half | 106 | 572 | 974 | **2,677** |
| Or shut the gate for up to 1 s while two are overdue | 92 | 413 | 745 | 2,406 |
| Or for up to 400 ms for each overdue launch after the first | 92 | 469 | 829 | **3,813** |
| Or 600 ms, with bytes paced at 10 MB/s (chosen) | 58 | 418 | 812 | **3,254** |

Spacing by the delay overshoots, because it learns of a queue only as launches leave it. A limit on overdue launches is a
window, and needs no estimate. The flat second did best, but two launches lost with a dead lead would silence their region
for all of it. The chosen wait grows with the overdue bytes, so small payloads never notice it. It holds at 200 MB/s (1,574 ms).

The window keeps every promise, but a disk at its limit still adds 400 ms. So it is also worth writing less. A launch that
another overtakes 10 ms later buys almost nothing. On the VM, three slots a run:

| Least time between wholly new 1.5 MB launches | GB written | Runs that met the slow disk | Everywhere p99, ms | getHeader p99, ms |
|---|---|---|---|---|
| 40 ms | 17, 21 | 2 of 2 | 781, 315 | 26, 25 |
| 70 ms | 16 | 1 of 1 | 594 | 17 |
| 100 ms | 15, 15, 15 | 2 of 3 | 310, 257, 581 | 16, 15, 17 |
| **150 ms** | 12, 12 | 0 of 2 | 278, 290 | 12, 11 |

None of those eight broke a promise. With a fast disk, 150 ms costs about 30 ms at p99 against 100 ms. It was chosen on this
one machine, and with rising bids in all five regions, whose turns interleave. Bids from one region alone can wait all 150 ms.
The rule goes by the smallest of the last three launches, so that a slot's first, cold payloads do not trigger it.

Not built: reordering or dropping queued writes, direct I/O and preallocation. The queue was in the host's disk, where no
relay can reorder it, and the limit is on bytes. The store's own queue could keep 256 payloads in memory, which may explain one
earlier peak of 563 MB. It is now bounded at 96 MiB. I did not see that peak again, before or after.

## Result

Alternating runs of three slots, with the same new seeds. The later commit also has the [direct path](payload-path.md).

| `kestrel-worst` | 81f556c | 1206ceb with this change |
|---|---|---|
| Everywhere p99, ms | over 12,000; 380; 695; over 12,000 | 280, 306, 282, 276 |
| Runs with a violation | 2 of 4 | 0 of 4 |
| Value served, % | 92.7 to 99.91 | 99.98 to 99.99 |
| Peak memory, MB | 432 to 476 | 434 |
| GB written | 22 to 23 | 12 to 13 |

One run of ten slots gave 325 ms, and two seeds that had stalled gave 293 and 312. The third ran beside a writer of 14 GB,
which slowed the disk for 8 s: it gave 615 ms, with no violation. `kestrel` gave 225, 255, 215 and 220 ms, against 363, 227, 251
and 212 on the commit before. Those followed how busy the VM's host was, and show no difference.
