# What the fixes since the fourth release cost

[Performance](#what-the-fixes-since-the-fourth-release-cost) has the newest set of runs, and the method. These six sets came earlier, and are given oldest first.
Each alternated with the fourth release (5c96102) on one 32-core machine. Times are in ms, at p99 unless a row says otherwise.

## Before the wait for `outbid`

All six promises held in every run of these four sets. The first two share a table.

| Figure | Seed 11: 5c96102 | 1b14b81 | Seed 12: 5c96102 | 2577d40 |
|---|---|---|---|---|
| Bid-to-everywhere | 406, 192, 215 | 231, 188, 208 | 220, 187, 186 | 196, 188, 190 |
| Bid answered | 305, 172, 183 | 196, 171, 184 | 184, 173, 173 | 175, 173, 173 |
| getHeader in the burst | 74, 30, 34 | 39, 28, 33 | 31, 28, 25 | 32, 30, 35 |
| The whole machine's CPU | | 13% more | | 11% more |

At 2577d40 the links carried about 2.23 million packets, against 1.93 million. The fixes were timed only together, so no figure here belongs to one of them.

The third set, also with seed 12, was at 6a43dbf. Misses are in bold.

| Figure | 5c96102 | 6a43dbf |
|---|---|---|
| Bid-to-everywhere, p99 | **220**, 192, 186 | 192, **213**, 187 |
| Bid answered, p99 | 185, 174, 173 | 174, 179, 173 |
| getHeader in the burst, p99 | 37, 28, 27 | 35, 33, 29 |
| Signed block to published, p99 | 128, 115, 112 | 113, 117, 110 |
| Signed block to payload, slowest | 618, 540, 540 | 538, 536, 539 |
| A voter's CPU a slot | **1,667, 1,573, 1,493** | **1,742, 1,849, 1,694** |
| A follower's CPU a slot | **542, 528**, 496 | **563, 602, 551** |
| Peak memory, MB | 289, 286, 286 | 287, 284, 285 |

There the fixes cost about 10% more CPU. Their cost in time was within the spread of the runs, and no run refused a header or named two winners for a date.

The fourth set, also with seed 12, was at e5c6fde.

| Figure | 5c96102 | e5c6fde |
|---|---|---|
| Bid-to-everywhere, p99 | **213**, 189, 192 | 199, 193, 194 |
| Bid answered, p99 | 182, 173, 173 | 175, 173, 174 |
| getHeader in the burst, p99 | 30, 26, 24 | 31, 33, 31 |
| Signed block to published, p99 | 124, 112, 111 | 114, 113, 112 |
| Signed block to payload, slowest | 570, 542, 538 | 545, 536, 541 |
| A voter's CPU a slot | **1,706, 1,485, 1,487** | **1,840, 1,716, 1,723** |
| A follower's CPU a slot | **556**, 495, 498 | **586, 553, 554** |
| Peak memory, MB | 284, 290, 294 | 289, 301, 292 |

Comparing medians, the fixes there cost a voter 16% more CPU and a follower 11% more, and added 5 ms to getHeader's p99. The medians of the other times and of memory were within the fourth release's range.
In each run, none of 2,205 header requests was refused, and all 20 rounds that asked for one date named one winner.

## With the echo

These runs, with seed 12, were at 832351b. That had [a quorum's echo](bugs/c11-two-winners-for-a-date.md) before each header, which has since been taken out, and [the wait before `outbid`](bugs/c7-false-outbid.md), which stays.

| Figure | Fourth release | 832351b | Warm-ups: fourth release; 832351b |
|---|---|---|---|
| Bid-to-everywhere, p99 | 187, 188, 189 | **202, 203, 219** | **228; 208** |
| Bid answered, p99 | 173, 173, 173 | **327, 325, 335** | 187; **329** |
| getHeader in the burst, p99 | 25, 24, 22 | **75, 75, 82** | 32; **78** |
| Signed block to published, p99 | 111, 113, 113 | 112, 114, 113 | 112; 114 |
| Signed block to payload, slowest | 537, 538, 552 | 538, 534, 539 | 591; 541 |
| A voter's CPU a slot | **1,478, 1,483, 1,538** | **1,804, 1,850, 1,978** | **1,739; 1,940** |
| A follower's CPU a slot | 495, 500, **519** | **573, 591, 634** | **574; 624** |
| Peak memory, MB | 286, 282, 292 | 289, 289, 277 | 298; 286 |
| Bids answered `ok` | 1,292, 1,300, 1,287 | 1,276, 1,285, 1,237 | 1,283; 1,272 |
| Bids answered `outbid` | 26,566, 26,558, 26,571 | 26,582, 26,573, 26,621 | 26,575; 26,586 |

No run refused a header or named two winners for a date, and all six promises held. In the third run at 832351b the cores waited 46 s in all for their host.

## Without it again

With the echo taken out, at d4389a9, getHeader was as fast as before and bids were still answered late. No run refused a header.

| Figure | Fourth release | d4389a9 |
|---|---|---|
| Bid-to-everywhere, p99 | **263**, 196, 195 | 194, 190, 200 |
| Bid answered, p99 | **205**, 174, 174 | **325, 324, 321** |
| getHeader in the burst, p99 | 40, 31, 32 | 30, 31, 26 |

## What the fixes since the fourth release cost

These are from `tollgate devnet --scenario kestrel --slots 5 --seed 12 --details`, with all 40 relays on one
32-core AMD EPYC machine: a warm-up and three runs at 1f00c2d, alternating with those of the fourth release (5c96102).

| Figure | Fourth release | With the fixes | Warm-ups: fourth release; with the fixes |
|---|---|---|---|
| Bid-to-everywhere, p99 | **205**, 199, 190 | **204, 204**, 195 | **221**; 199.8 |
| Bid answered, p99 | 179, 175, 174 | **327, 329, 322** | 185; **328** |
| The same, of bids answered `ok` | 210, 200, 198 | 202, 203, 200 | 215; 204 |
| getHeader in the burst, p99 | 30, 28, 25 | 32, 26, 32 | 29; 38 |
| Its median, over a status request's | **4.0, 2.9, 3.9** | **2.2, 4.7, 4.5** | **4.4; 4.9** |
| Signed block to published, p99 | 112, 114, 114 | 113, 113, 115 | 133; 114 |
| Signed block to payload, slowest | 540, 539, 545 | 546, 543, 529 | 574; 541 |
| A voter's CPU a slot | **1,589, 1,605, 1,567** | **1,755, 1,829, 1,697** | **1,709; 1,838** |
| A follower's CPU a slot | **534, 535, 524** | **565, 590, 549** | **555; 591** |
| Gossip packets a second at the busiest relay | **3,196, 3,465, 3,606** | **3,717, 3,763, 3,825** | **3,437; 3,457** |
| Peak memory, MB | 288, 286, 278 | 287, 286, 299 | 277; 284 |
| Bids answered `ok` | 1,284, 1,284, 1,291 | 1,285, 1,282, 1,287 | 1,275; 1,283 |
| Bids answered `outbid` | 26,574, 26,574, 26,567 | 26,573, 26,576, 26,571 | 26,583; 26,575 |

Bold marks a miss of the targets above. The `ok` answers have no target of their own. On one machine the devnet holds bid-to-everywhere to 170, which all eight runs missed.

**With the fixes, bids are answered later than the 200 ms target at p99:** in 327 ms, where the fourth release took 175, and the median answer takes 182 ms in place of 90. The delay is in the `outbid` answers, which are 95% of all.
The likely cause is that a beaten bid now [waits for a quorum's news](bugs/c7-false-outbid.md) before it is called `outbid`, but the fixes were timed only together.

Comparing the medians of the three runs, the fixes also cost a voter 10% more CPU and a follower 6% more, have the busiest relay send 9% more gossip packets, and add 4 ms to getHeader's p99.
The medians of bid-to-everywhere, the `ok` answers, the signed block's times and memory are within the fourth release's range.

In each run, none of 2,205 header requests was refused, all 20 rounds that asked for one date named one winner, and all six promises held.
These runs have no faults. Under faults a relay now refuses where it used to guess, and each bug's [journal entry](bugs) gives that cost.
