# Forty relays on one machine

At `b7f3b4f`, `tollgate devnet --scenario kestrel` missed its bid-to-everywhere target, and `kestrel-worst` collapsed.
Timings are from a quiet 32-core machine. It is a VM whose host has other tenants, so like runs differ by tens of
milliseconds. Profiles are from `perf` on a busy, shared machine, and overstate context switches.

## Waking a thread cost more than the packet

With no bids at all, the devnet kept 5 to 7 cores busy, much of that in the kernel. The burst took 25.

| Share of the relays' CPU around a burst, before | Headline | Worst |
|---|---|---|
| Go's scheduler, looking for work | 14% | 1% |
| Go's monitor thread, which a system call wakes | 15% | 5% |
| CBOR | 10% | 4% |
| Appending to packs, in the worst case mostly to get fresh pages | 2% | 18% |

One poll woke a reader, a sender and the monitor at each end, and the shaper in between. The changes:

- Packets and the clock are read with raw system calls, which leave the monitor asleep.
- `Transport.Gather` sends replies from the goroutine that made them. A message's shards cross the kernel as one run.
- Relays of one region use the roster's `local_address`. The shaper added no delay or loss to those packets, and now
  carries half as many. Scenarios with link faults still send everything through it.
- Synced packs leave the page cache, and the heap has a soft limit of 400 MiB.

These were measured together, so I cannot say what each gave:

| | Before (`b33bffa`) | After (`ff3116b`) |
|---|---|---|
| Cores busy between auctions | 5 to 7 | 2 to 3 |
| Cores busy in the burst | 25 | 23 |
| Headline bid-to-everywhere p99, ms | 300, 225 | 207, 217 |
| Worst case p99, ms, one run of one slot | 602, void | 356 |

Two more changes stayed. Messages have a small codec of their own, which walks a type's fields, so a new field needs no
code. A poll's reply takes 8.7 µs to encode and decode, against 27 µs in CBOR.
The devnet gives its relays 0.4 ms of timer slack, which took a voter from 821 to 640 ms of CPU a slot in one
noisy pair of runs.

## What did not help

One run each, of two 5 s slots, in ms:

| Option | Bid-to-everywhere p99 | getHeader p50, p99 | Kept |
|---|---|---|---|
| None | 274 | 6.3, 29 | |
| Timer slack | 237 | 5.1, 16 | Yes |
| Eight threads for the load and the shaper | 219 | 5.6, 16 | No: with ten, the worst case was void |
| `GOMAXPROCS` 4 for each relay | 214 | 4.6, 12 | No: here that gives a relay more than its two cores |
| Sign each new leader before it is asked for | 305 | 3.7, 28 | No: it took about four more cores |

`GOGC=200` took the headline's peak memory to about 430 MB over four slots, and the collector was only 2% of the CPU.
Checking a signature on one goroutine took 1.4 ms, against 1.1 ms for the library's way.

I guessed that the kernel was packing threads onto too few cores, but pinning made no difference to twenty test threads
woken at once. I guessed that the shared disk held back the worst case, but with its data in memory it was slower: 823 ms.

## Where it stands

Three alternating runs each. The later commits also have [closed-loop pacing](pacing.md), 40 ms turns and four holders a
region, so the difference is not from this work alone.

| p99 in ms | `b7f3b4f` | Later | Target |
|---|---|---|---|
| Headline (`a75a8e9`, three slots): bid-to-everywhere | 330, 285, 244 | 220, 217, 215 | 225 |
| Answers | 261, 218, 184 | 181, 185, 179 | 250 |
| getHeader | 33, 27, 16 | **12, 12, 12** | 5 |
| MB between regions a slot | 359, 372, 363 | **329, 315, 321** | 200 |
| Worst (`3cd06f4`, two slots): bid-to-everywhere | all void: two collapses, 910 | **548, 2,662, 617** | 400 |
| getHeader | two collapses, 73 | **54, 66, 51** | 5 |
| Peak memory, MB | 786, 971, 681 | 433, 432, 431 | 512 |

With four holders and 20 ms turns (`f8bc132`), the headline was 230, 305 and 253. Its slowest bids are usually a slot's
first few, which wait for [blob proofs](blob-proofs.md).

**getHeader.** A round asks all 40 relays at once, on a machine that is two thirds busy, and each checks the builder's
signature and signs. The handler took 2.9 ms at p50 and 6.5 at p90. A request took another 1.0 and 7.1 ms to reach the
handler. Signing ahead removes the first part but not the second, which is probably the wait for a free thread.

**The worst case.** The burst takes up to 27 of the 32 cores, half or more of it in the kernel. The profile is flat:
receiving packets 23%, the scheduler and its monitor 15%, the courier 13%, packs 10%, checking transactions 10%, sending
payloads 8%. Relays that are meant to have 80 cores share one machine with the load and the shaper. The stalls of
seconds were [the disk after all](slow-disks.md).

## Why `kestrel` costs more than in the fifth release

On 40 relays a voter's CPU rose from 1,610 to 2,124 ms a slot. With 15 relays on six cores the rise did not show, so this explains only a part. Each cell is one run, and most were void for a late load.

| A voter's CPU a slot, ms | A burst of 1,500 a second, two seeds | Of 150 |
|---|---|---|
| 694644c | 3,091; 3,088 | 2,681 |
| 89681edb | 2,673; 2,550 | 2,447 |
| With no spare region | 2,666; 2,483 | 2,422 |
| With no pushed words | 2,444; 2,503 | 2,225 |

Pushed words took 2 to 9%, and spares under 3%. Both were kept.
