# What the fixes since the fourth release cost

[Performance](../docs/performance.md#what-the-fixes-since-the-fourth-release-cost) has the newest set of runs, and the method. These two came earlier, each alternating with 5c96102 on one 32-core machine.
All six promises held in every run. Times are in ms at p99.

| Figure | Seed 11: 5c96102 | 1b14b81 | Seed 12: 5c96102 | 2577d40 |
|---|---|---|---|---|
| Bid-to-everywhere | 406, 192, 215 | 231, 188, 208 | 220, 187, 186 | 196, 188, 190 |
| Bid answered | 305, 172, 183 | 196, 171, 184 | 184, 173, 173 | 175, 173, 173 |
| getHeader in the burst | 74, 30, 34 | 39, 28, 33 | 31, 28, 25 | 32, 30, 35 |
| The whole machine's CPU | | 13% more | | 11% more |

At 2577d40 the links carried about 2.23 million packets, against 1.93 million. The fixes were timed only together, so no figure here belongs to one of them.
