# One launch's path

## The problem

Beyond its links, a launch of `osprey` took about 36 ms from its grant to the last holder's sync. 950 KB through a gigabit interface needs 8, and a sync about 1.
[A traced build](../experiments/one-launch) showed where. These are medians in ms, from one run of 40 relays on 32 cores. Medians of stages add up to less than that of the whole.

| Stage | 950 KB, in a burst | 230 KB, a delta of 1,100 pieces | Roofline, for 950 KB |
|---|---|---|---|
| The builder is asked | 0.4 | 0.3 | 0.1 |
| The load makes the block, which a real builder has already | 3.6 | 2.8 | |
| It is coded, and its first chunk comes | 1.7 | 2.7 | 0.5 |
| Upload | 8.0 | 2.1 | 7.4 |
| Expanding, hashing and the other checks | 4.3 | 4.1 | 0.5, for the last chunk and the trie |
| The manifest leaves | 0.7 | 1.1 | 0 |
| It arrives, and then the last chunk | 7.0 | 4.1 | 2.5, of which the link's jitter is 1.7 |
| The holder's check | 0.8 | 1.3 | 0 |
| Gathering, writing and syncing | 3.3 | 1.2 | 0.8 |
| **The whole** | **35.7** | **22.3** | **12** |

## What each change gains

Most runs shared their machine with other heavy work. So each row has one run or pair, and the stage that the change touches, which is much steadier than the whole.

| Change | Measure | Before | After |
|---|---|---|---|
| **A head start.** Transactions and the access list are hashed as they arrive, and a delta is expanded once its sources are in | Last byte to valid, ms, for lone bids of 950 KB at three relays | 4.9 | 2.0 |
| | Their upload, which now shares two threads with that work | 8.9 | 10.0 |
| **Neighbours wait for the manifest** | Manifest sent to the last chunk at the last far holder, ms, with interfaces of 250 Mbit/s. By arithmetic that is 2 ms at a gigabit, which 40 relays did not show | 29.0 | 19.8 |
| **One look-up of a payload,** where the entry relay made five, and keys coded in one copy | Forwarding the rest, keeping and sending it, ms, lower quartile of the same | 1.8 | 0.8 |
| **Packs are written from a huge page** | MB a second that 16 holders get from one disk, three alternating runs | 744, 1,129, 995 | 1,644, 1,529, 1,189 |

### The first region's interfaces were the bottleneck

Each chunk goes to one of the entry region's three or four other holders, which sent it to two or three regions and to every neighbour. That is 1.25 to 1.67 copies for each interface, while one arrives.
So they fell behind by 2 to 5 ms, and a faster validation alone would have gained nothing at far holders. The entry region's own receipt has at least 17 ms to spare in `osprey`, since it crosses one link and not two.

An order in the transport's queue would not have done. With `bulk_mbit` above what the interface carries, the queue forms in the interface, which has no order.
More forwarders would not either: six or seven copies over six interfaces is still one or more each.

### The disk wanted one segment

A direct write from Go's heap is 234 scattered pages, and the device takes each as a segment. From a huge page it is one. A lone write went from 0.73 and 0.80 ms to 0.54 and 0.55.
Allocating the file ahead added under a tenth, as [before](one-sync.md), and so did leaving out the file of ends, which durability needs anyway.

## Together

One commit with and without these changes, and with the listing, which was [later taken out](#what-failed). These three alternating runs were on a machine of their own, whose host stole 1 to 78 s in each.
The first run without them was a cold machine's. None had a violation.

| Median, ms | Without | With |
|---|---|---|
| `osprey`: a launch of over 600 KB | 60.6, 39.8, 46.9 | 40.1, 39.4, 37.5 |
| A smaller one | 34.0, 26.8, 29.4 | 25.6, 23.7, 24.9 |
| Bid to everywhere, p50 / p99 | 234 / 403, 193 / 271, 208 / 319 | 194 / 278, 194 / 274, 192 / 274 |
| A voter's CPU a slot | 3,131, 2,667, 2,838 | 2,809, 2,626, 2,765 |
| `osprey-pool`: a launch | 29.5, 27.9, 29.2 | 25.2, 26.9, 24.5 |
| Bid to everywhere, p50 / p99 | 194 / 252, 187 / 237, 191 / 262 | 184 / 238, 191 / 267, 183 / 232 |

**Against the quietest run without them, a small launch gains about 3 ms, a large one 0 to 2, and the headline nothing.** In a burst the head start took 2 ms off validation, and put 0.9 on the upload.
The last chunk then came 8.6 ms after the manifest had left, against 7.7. So the bytes set the time. By their stages the holders are 12 to 14 ms behind the upload's end, where a lone chunk's three hops need about 6.
I believe that the rest is other launches' bytes in the same interfaces, and waits for cores. That was not measured.

Full blocks gain more. These are single runs, on shared cores.

| Workload | A launch, median, ms | Bid to everywhere, p50 / p99 | A voter's CPU a slot, ms |
|---|---|---|---|
| `osprey-full`, at 1,000 bids a second; launches over 600 KB | 75.3 to 59.1 | 251 / 405 to 223 / 354 | 2,675 to 2,465 |
| `kestrel`, whose first run shared its disk with a benchmark | 12.8 to 11.4 | 164 / 273 to 159 / 197 | 1,420 to 1,378 |

## What failed

- **A listing:** a payload's keys leave as a piece during its validation, so that the manifest is small and holders check a delta before it comes. For lone bids it took those two stages from 4.1 to 2.2 ms. On 40 relays the manifest came 1.1 ms sooner and then waited for the chunks: a launch of `osprey-pool` took 25.2, 26.9 and 24.5 ms with it, and 25.5, 26.4 and 24.5 without. On the simulator's small machines its extra message slowed `kestrel`'s median by 4 to 13 ms, and failed `TestKestrelBurstReachesEveryRelay`.
- **Chunks of 32 KB.** A large launch took 37.3, 43.4 and 37.1 ms, against 40.1, 39.4 and 37.5.
- **Reading a delta's steps in batches,** with their sources touched first and copies of fixed size. It took the check from 0.83 to 0.79 ms in one benchmark, and from 0.90 to 0.74 in another. On running relays it stayed at 1.0. Nearly half of it is SHA-256.
- **Coding a list on four cores.** Sampled calls took 0.4 to 1.0 ms, but the benchmark's mean stayed at 1.6 to 1.7. My guess is that on a busy machine one part often waits milliseconds for its core. It was [later built](payload-costs.md) so that no part waits for one.
- **The simulator as a judge of the neighbours' wait.** It showed no gain in `osprey`, when stamps still followed a fixed plan.

## Not built

- **Staging every bid.** It would hide the 2 ms that are left of validation, for a second sync and a second round of receipts.
- **Writing pieces before their manifest.** It would hide about 2 ms of the write. But uploads that are outbid or invalid would then cost disk, and the disk already bounds the launches.
- **Sending steps while a list is coded.** It needs a new form of upload, since the count of pieces comes first. By arithmetic it gains 1.3 to 1.7 ms with a pool, and 0.5 without.
- **Bundling every new transaction.** A holder would hash 500 KB of cuts, about 0.5 ms, to spare about as much in look-ups. It was not run again: the earlier knock-out showed no gain.

## Why main seemed slower than v0.6.1

Not on this path. Between the two, the courier, the transfer and the validation did not change, and a store's write gained only the slots' numbers in the file of ends.
Twelve relays of each, under `perf`, took 49,791 and 50,383 samples, and no function of this path stood out. Their p99s were 259 and 262 ms. Forty relays were not compared.
