# What the fixes since the fourth release cost

[Performance](../docs/performance.md#what-the-fixes-since-the-fourth-release-cost) has the newest set of runs, and the method. These four came earlier, each alternating with 5c96102 on one 32-core machine.
All six promises held in every run. Times are in ms, at p99 unless a row says otherwise.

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

The fourth set, also with seed 12, was at e5c6fde. Misses are in bold.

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
All six runs missed the 170 to which the devnet holds bid-to-everywhere on one machine. In each, none of 2,205 header requests was refused, and all 20 rounds that asked for one date named one winner.

The newest set, at 832351b, was compared only with 5c96102. It has not been timed against 3726ff9.
