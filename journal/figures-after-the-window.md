# The figures after the window

[One window](one-window.md) replaced the pacing rules, and many bugs were fixed, after v0.7.0 (1dbe5a1b). These runs ask what that did on one machine.

**Every target for bid-to-everywhere is missed.** Collateral is much faster, and so are headers for staked bids. The headline is no faster.

## Method

Two series ran on fresh 32-core AMD EPYC VMs, one at d42be02a and a later one at 9b199493. In each, the builds took turns at a batch of workloads three times, with v0.7.0 first. Every run drew a new seed, so the runs are not pairs. About 40 GB of memory was touched and freed beforehand.

    experiments/workloads/run.sh BINARY 2 'WORKLOAD --set traffic.probes.read_back=20'

[The manual](../docs/performance.md#on-one-machine) has each workload's flags. Since 616962c3 the stream from which bid-to-everywhere is read shows a bid [only once it is proved](bugs/early-top-bids.md). That cost about 6 ms in the calm model, so v0.7.0's figures are a little flattered.

The code changed between the two series, and again after them. The first series was not repeated.

## Against the targets

Times are in ms, and the figure is bid-to-everywhere at p99 unless it is named.

| Figure | Target | Now | v0.7.0 | Result | Beside v0.7.0 |
|---|---|---|---|---|---|
| `osprey` | 180 | 228, 215, 211 | 668, 209, 206 | Missed | A little slower than its two calm runs |
| The same, p50 | 140 | 172, 168, 166 | 293, 165, 164 | Missed | A little slower than those too |
| Staked | 300 | 387, 369, 398 | 371, 389, 366 | Missed | No clear change |
| The same, p50 | 240 | 276, 269, 262 | 286, 278, 272 | Missed | About 10 faster |
| Staked and replaceable | 320 | 544, 460, 469 | 421, 445, 407 | Missed | **Slower in every run** |
| A lowered bid is gone, in that | 200 | 390, 416, 374 | 352, 339, 344 | Missed | **Slower in every run** |
| Collateral | 240 | 333, 291, 292 | 609, 607, 530 | Missed | Faster in every run |
| `osprey-full` | 260 | 304, 291, 293 | 655, 304, 288 | Missed | No clear change |
| `osprey-outages` | 240 | 264, 309, 288 | 305, 269, 255 | Missed | Probably slower: its calm run beats all three |
| `kestrel` | 170 | 179, 177, 181 | 172, 170, 171 | Missed | **Slower in every run**, with 15% more CPU |
| `osprey-jumping` | No slower | 253, 271, 237 | 282, 221, 259 | Not settled | No clear change |
| `osprey-strong-tokyo` | No slower | 245, 246, 242 | 254, 237, 241 | Narrowly missed | About 5 slower than its two calm runs |
| getHeader, `osprey` | 20 | 19, 19, 16 | 228, 18, 25 | **Met** | No clear change |
| getHeader, staked | 50 | 18, 17, 18 | 69, 84, 69 | **Met** | Faster |
| getHeader, staked and replaceable | 50 | 48, 40, 47 | 61, 79, 70 | **Met** | Faster |
| getHeader, collateral | 50 | 80, 92, 36 | 211, 205, 182 | Missed in two runs | Faster |
| A voter's CPU a slot, `osprey` | 1,400 | 2,552, 2,511, 2,317 | 2,748, 2,323, 2,240 | Missed | About 8% more than its two calm runs |
| MB between regions a slot, `osprey` | 300 | 619, 627, 608 | 542, 608, 612 | Missed | No clear change |
| Peak memory in MB, any workload | 512 | 474 at most | 466 at most | **Met**, over two slots | Up to 100 more in `kestrel` |
| Broken promises | 0 | 0 in 27 runs | 2 in 27 runs | **Met** | |

Both of v0.7.0's broken promises were late headers, 19 and 16 of 882, in its two most starved batches. Earlier calm runs of v0.7.0 with collateral gave 343 to 357, so the gain there may be smaller than this table shows.

At d42be02a the slowest answers to builders took 50 to 180 ms longer than in v0.7.0's calm runs, except with replaceable bids. At 9b199493 they took about 10 ms longer, on other workloads.

Not measured: `osprey-pool`, `osprey-far-twins`, `mixed`, an idle relay, a long run, and v0.6.1.

## Every run

They are in the order that they ran, within each workload. "Waited" is the seconds that all cores waited for their host during the run's whole batch, of 140 or 180 s. The answer, header, publish and lateness columns are at p99. A run is void if the load was over 20 ms late, as v0.7.0's first was.
Every run sold both slots and refused no header. Two of v0.7.0's staked runs reported 0 for publishing, which was not looked into.

| Workload | Build | Seed | Waited | p50 | p90 | p99 | Answer | Header | Publish | MB a slot | Launches | CPU, ms | Memory, MB | Load late | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `osprey` | v0.7.0 | 2488994412 | 372 | 293 | 608 | 668 | 551 | 228 | 158 | 542 | 220 | 2748 | 421 | 29 | 1 |
| `osprey` | 9b199493 | 1566416005 | 6 | 172 | 200 | 228 | 207 | 19 | 128 | 619 | 237 | 2552 | 446 | 2 | 0 |
| `osprey` | v0.7.0 | 1697132602 | 6 | 165 | 190 | 209 | 191 | 18 | 170 | 608 | 234 | 2323 | 402 | 2 | 0 |
| `osprey` | 9b199493 | 1279002111 | 14 | 168 | 195 | 215 | 202 | 19 | 117 | 627 | 239 | 2511 | 425 | 2 | 0 |
| `osprey` | v0.7.0 | 2509194557 | 2 | 164 | 190 | 206 | 194 | 25 | 90 | 612 | 256 | 2240 | 414 | 1 | 0 |
| `osprey` | 9b199493 | 1576090701 | 7 | 166 | 191 | 211 | 203 | 16 | 124 | 608 | 241 | 2317 | 408 | 2 | 0 |
| `osprey-jumping` | v0.7.0 | 2027346723 | 372 | 151 | 191 | 282 | 229 | 94 | 131 | 603 | 246 | 2473 | 390 | 5 | 0 |
| `osprey-jumping` | 9b199493 | 2825485842 | 6 | 154 | 194 | 253 | 206 | 35 | 123 | 583 | 237 | 2414 | 431 | 2 | 0 |
| `osprey-jumping` | v0.7.0 | 1328225554 | 6 | 151 | 182 | 221 | 198 | 33 | 129 | 601 | 252 | 2146 | 399 | 2 | 0 |
| `osprey-jumping` | 9b199493 | 1592598330 | 14 | 155 | 191 | 271 | 217 | 34 | 108 | 641 | 248 | 2516 | 432 | 2 | 0 |
| `osprey-jumping` | v0.7.0 | 3153668540 | 2 | 147 | 190 | 259 | 204 | 24 | 170 | 608 | 256 | 2259 | 386 | 2 | 0 |
| `osprey-jumping` | 9b199493 | 1599125020 | 7 | 147 | 194 | 237 | 212 | 22 | 169 | 635 | 243 | 2379 | 432 | 2 | 0 |
| `osprey-strong-tokyo` | v0.7.0 | 3320652065 | 372 | 210 | 235 | 254 | 225 | 22 | 95 | 281 | 91 | 1675 | 298 | 2 | 0 |
| `osprey-strong-tokyo` | 9b199493 | 1046362095 | 6 | 204 | 229 | 245 | 219 | 17 | 90 | 293 | 101 | 1657 | 345 | 1 | 0 |
| `osprey-strong-tokyo` | v0.7.0 | 2523733395 | 6 | 201 | 224 | 237 | 215 | 13 | 108 | 297 | 105 | 1564 | 311 | 1 | 0 |
| `osprey-strong-tokyo` | 9b199493 | 2626710542 | 14 | 207 | 232 | 246 | 222 | 14 | 89 | 295 | 101 | 1671 | 344 | 1 | 0 |
| `osprey-strong-tokyo` | v0.7.0 | 3641771751 | 2 | 199 | 221 | 241 | 214 | 16 | 114 | 289 | 97 | 1468 | 313 | 1 | 0 |
| `osprey-strong-tokyo` | 9b199493 | 2266941243 | 7 | 205 | 227 | 242 | 217 | 14 | 85 | 298 | 102 | 1678 | 345 | 1 | 0 |
| `kestrel` | v0.7.0 | 3024214191 | 372 | 138 | 161 | 172 | 173 | 18 | 123 | 305 | 247 | 1664 | 238 | 2 | 0 |
| `kestrel` | 9b199493 | 2021383350 | 6 | 140 | 166 | 179 | 172 | 48 | 80 | 315 | 241 | 1890 | 302 | 2 | 0 |
| `kestrel` | v0.7.0 | 2862910029 | 6 | 134 | 149 | 170 | 164 | 16 | 81 | 316 | 246 | 1707 | 219 | 2 | 0 |
| `kestrel` | 9b199493 | 705717314 | 14 | 139 | 156 | 177 | 173 | 14 | 109 | 315 | 241 | 1992 | 322 | 3 | 0 |
| `kestrel` | v0.7.0 | 1804570008 | 2 | 134 | 151 | 171 | 169 | 21 | 80 | 319 | 251 | 1641 | 242 | 3 | 0 |
| `kestrel` | 9b199493 | 2056647833 | 7 | 139 | 162 | 181 | 170 | 21 | 161 | 323 | 238 | 1920 | 293 | 3 | 0 |
| Staked | v0.7.0 | 1647309130 | 89 | 286 | 335 | 371 | 314 | 69 | 0 | 715 | 220 | 3058 | 463 | 5 | 0 |
| Staked | d42be02a | 2040790094 | 27 | 276 | 319 | 387 | 406 | 18 | 169 | 657 | 203 | 3036 | 448 | 3 | 0 |
| Staked | v0.7.0 | 3447034050 | 22 | 278 | 349 | 389 | 324 | 84 | 88 | 817 | 232 | 3084 | 458 | 4 | 0 |
| Staked | d42be02a | 2458816521 | 4 | 269 | 303 | 369 | 424 | 17 | 173 | 679 | 208 | 2958 | 458 | 2 | 0 |
| Staked | v0.7.0 | 3166042025 | 6 | 272 | 318 | 366 | 299 | 69 | 91 | 823 | 227 | 3000 | 448 | 3 | 0 |
| Staked | d42be02a | 2142551806 | 9 | 262 | 297 | 398 | 387 | 18 | 90 | 548 | 212 | 2568 | 454 | 2 | 0 |
| Staked and replaceable | v0.7.0 | 2372032146 | 89 | 314 | - | 421 | 923 | 61 | 0 | 1023 | 419 | 4179 | 460 | 4 | 0 |
| Staked and replaceable | d42be02a | 3278180388 | 27 | 342 | - | 544 | 924 | 48 | 127 | 848 | 441 | 4137 | 467 | 6 | 0 |
| Staked and replaceable | v0.7.0 | 3094267293 | 22 | 316 | - | 445 | 915 | 79 | 127 | 1019 | 431 | 4341 | 458 | 4 | 0 |
| Staked and replaceable | d42be02a | 4184249242 | 4 | 317 | - | 460 | 929 | 40 | 84 | 839 | 449 | 3913 | 470 | 3 | 0 |
| Staked and replaceable | v0.7.0 | 2596641702 | 6 | 304 | - | 407 | 825 | 70 | 91 | 1022 | 466 | 4153 | 462 | 4 | 0 |
| Staked and replaceable | d42be02a | 3814100140 | 9 | 341 | - | 469 | 901 | 47 | 106 | 844 | 439 | 3936 | 471 | 3 | 0 |
| Collateral | v0.7.0 | 194851811 | 89 | 238 | 480 | 609 | 484 | 211 | 93 | 758 | 243 | 3095 | 438 | 11 | 0 |
| Collateral | d42be02a | 3837840642 | 27 | 223 | 279 | 333 | 585 | 80 | 115 | 796 | 255 | 3350 | 461 | 6 | 0 |
| Collateral | v0.7.0 | 353381774 | 22 | 214 | 401 | 607 | 409 | 205 | 93 | 757 | 249 | 2955 | 441 | 12 | 0 |
| Collateral | d42be02a | 3276445591 | 4 | 203 | 256 | 291 | 554 | 92 | 89 | 815 | 253 | 3019 | 459 | 3 | 0 |
| Collateral | v0.7.0 | 1488335544 | 6 | 227 | 343 | 530 | 406 | 182 | 88 | 836 | 270 | 2863 | 457 | 5 | 0 |
| Collateral | d42be02a | 3042725353 | 9 | 213 | 259 | 292 | 554 | 36 | 117 | 792 | 245 | 3067 | 462 | 3 | 0 |
| `osprey-full` | v0.7.0 | 1433077204 | 89 | 207 | 490 | 655 | 506 | 218 | 94 | 1201 | 243 | 3184 | 458 | 7 | 1 |
| `osprey-full` | d42be02a | 3420401189 | 27 | 184 | 243 | 304 | 314 | 49 | 128 | 1094 | 221 | 3089 | 467 | 2 | 0 |
| `osprey-full` | v0.7.0 | 4210711554 | 22 | 198 | 254 | 304 | 271 | 62 | 94 | 954 | 230 | 2818 | 460 | 2 | 0 |
| `osprey-full` | d42be02a | 1912097221 | 4 | 188 | 238 | 291 | 324 | 36 | 129 | 1116 | 234 | 3095 | 474 | 2 | 0 |
| `osprey-full` | v0.7.0 | 2658438493 | 6 | 181 | 239 | 288 | 266 | 28 | 174 | 1075 | 232 | 2856 | 466 | 2 | 0 |
| `osprey-full` | d42be02a | 41924005 | 9 | 194 | 253 | 293 | 340 | 40 | 122 | 1096 | 234 | 3092 | 471 | 2 | 0 |
| `osprey-outages` | v0.7.0 | 1948094241 | 89 | 189 | 255 | 305 | 259 | 75 | 74 | 725 | 227 | 2733 | 432 | 3 | 0 |
| `osprey-outages` | d42be02a | 889951160 | 27 | 183 | 235 | 264 | 389 | 62 | 178 | 684 | 225 | 2717 | 462 | 2 | 0 |
| `osprey-outages` | v0.7.0 | 1021411835 | 22 | 168 | 220 | 269 | 230 | 69 | 199 | 725 | 238 | 2565 | 434 | 2 | 0 |
| `osprey-outages` | d42be02a | 3484941770 | 4 | 180 | 232 | 309 | 376 | 61 | 165 | 671 | 252 | 2482 | 459 | 2 | 0 |
| `osprey-outages` | v0.7.0 | 4180594740 | 6 | 169 | 211 | 255 | 230 | 58 | 142 | 685 | 230 | 2355 | 387 | 1 | 0 |
| `osprey-outages` | d42be02a | 2385879009 | 9 | 178 | 230 | 288 | 371 | 60 | 66 | 674 | 231 | 2531 | 418 | 2 | 0 |

With replaceable bids, a lowered bid was gone in 257, 257 and 255 ms at the median, against v0.7.0's 242, 239 and 238.
