# One controller, and regions that yield

## The problem

The gap between launches was 87 ms of `osprey`'s tail. Five regions each launched about once a round trip, unevenly, and half of those launches were overtaken.
The window behind that backed off fully only for full cores, so a full interface stopped sales. [The manual](../docs/dev/pacing.md) has the rules that replace it.

Times are in ms, and pairs are bid-to-everywhere at p50 / p99. Simulated runs are means over their seeds.
Most have two slots a seed, and only 1 to 2 s of quiet bids.

## Who should launch

[A model with no queues](../experiments/yielding) chose the shape. It gives p50 / p98.

| Rule | Even builders | Launches a second |
|---|---|---|
| Every region, each 100 ms | 185 / 226 | 54 |
| Every region, each 70 ms | 179 / 209 | 76 |
| Four regions take turns by the clock | 181 / 206, but 852 when Tokyo's value jumps | 51 |
| **The best-placed region each 25 ms, and the rest yield** | 175 / 204 | 57 |
| The same, each 35 ms | 179 / 209 | 43 |

Turns need one period for all, which regions with their own feedback do not have. Yielding needs only a strict order.

## What each change gains

`simulate kestrel --fast`, at p99, on seeds 7 and 8, which were not used for tuning. Each row takes one thing away.

| `osprey` | p50 / p99 | Final winner | MB between regions |
|---|---|---|---|
| Before, at ae008b51's parent | 192 / 248 | 232 | 249 |
| **As built**, with the other changes that followed that commit | 156 / 190 | 193 | 270 |
| No yielding | 191 / 232 | 210 | 428 |
| Only a spare, and no other useful region | 178 / 214 | 201 | 232 |
| No bet on a burst's opening | 158 / 204 | 192 | 280 |
| No lull | 156 / 192 | 212 | 264 |

| Likewise | Before | As built |
|---|---|---|
| `osprey-pool` | 160 / 190 | 136 / 172 |
| `osprey-jumping` | 161 / 240 | 148 / 218 |
| `osprey-strong-tokyo` | 236 / 320 | 200 / 234. It was 204 / 361 while a region that had led for three launches still yielded as a burst opened |
| `mixed`, five slots of seed 7 | 151 / 174 | 127 / 165 |
| `replacing-osprey`, seed 7 | 200 / 290 | 190 / 246, with 30% more bytes |
| `osprey` on small machines, seeds 1 to 3 | 465 / 754 | 348 / 595 |

**Bytes between regions did not fall.** The best-placed region needs all five regions for its floor, which is four far copies where there were two or three.

An earlier form was run on more scenarios, with each bid shown as soon as three receipts had come, both before and after. The second figure is the mean of the slowest 4%.

| Seeds 1 and 2, fast machines unless named | Before | After |
|---|---|---|
| `kestrel` | 150 / 174 | 130 / 162 |
| `kestrel`, small machines | 212 / 266 | 205 / 272 |
| `osprey-full` | 222 / 309 | 196 / 271 |
| `osprey`, while regions die | 183 / 268 | 162 / 260 |
| `late-winner` | 152 / 198 | 132 / 190 |

Replaceable bids launched 40% more until regions shared their gaps.

On 40 running relays and one busy machine, `osprey` had these, in one run of two slots for each build. It had 190 / 265 before.

| Build | p50 / p99 | getHeader p99 | Note |
|---|---|---|---|
| First form | 220 / 725 | Refused 1% | Void: other work had the cores |
| With the bet on the opening, by rungs | 173 / 230; 166 / 223 | 18; 21 | The tail was the burst's first 200 ms |
| That bet, by the stream of offers | 193 / 630 | 238 | Syncs stalled for 300 ms in one slot. The other had 180 / 258 |
| **As built** | **152 / 184** | 14 | With standbys, and shorter leads |

## Overload

The simulator's `overload_test.go` has twenty builders start at once with all-new payloads. Before this change only slow syncs passed. Slow disks now pass too, and headers keep their 200 ms in every case.
With an eighth of the cores, or 100 Mbit/s that sending and receiving share, the proposer's bid is still 2.5 s old and the next slot is slow or refuses bids. 200 Mbit/s passes or fails with the dice. That is [S10](bugs/s10-collapse.md).

| Found | Change |
|---|---|
| Uploads on a full interface seemed stalled, so 20 started in 600 ms | One that has brought bytes keeps its place among the two |
| Quiet bids' timings let large ones flood in | A launch of an untried size goes alone |
| Retries and hedges outnumbered launches ten to one. Followers hear no `Valid`, so theirs never seemed overtaken | Every relay times all receipts for one backlog. A retry waits while its own region's receipt is late |

That left the first half second: each region started two or three launches before any was timed, and their retries, hedges and refetches kept the queues full. [The onset of overload](onset-of-overload.md) has what followed.

| Running relays, single runs on a busy host | Before | After |
|---|---|---|
| 15 relays on four cores, 2,000 rising bids a second | 194 / 282, no refusal | 178 / 271, no refusal |
| Five relays at 100 Mbit/s: best bids that never got everywhere | 31 | 4, 7 and 9, in three forms |
| 8 MB bids at 200 Mbit/s: overloaded slots sold | 2 of 2, with their first bids | 0 and 1 of 2, in two earlier forms |

Those at 100 and 200 Mbit/s broke P1's rule that the best bid is taken, before and after.

## Separate machines

The first form that was merged was worse than v0.6.1 on 40 starved machines: 357 / 1,117 against 295 / 467. It copied to five regions, and a few slow holders braked the one region that launched.
On calmer hosts, and with less eager finishing of stranded bids, it was level: 222 / 341 against 225 / 337.
Further regions now need prompt copies, the backlog brakes only past 400 ms, no region yields to a far slower one, and a second fills wide gaps. Those four have not been timed there, and the simulator shows no gain from the last.
Slow holders are still passed over only when their own timers are 8 ms late.

## What failed

- **Timing only the copies.** Cut-through hides a launch's slowest stage, so the gap swung from 6 to 70 ms. The upload now counts too.
- **Yielding to a worse-placed region that is ahead.** The best-placed one then waited as a burst opened. The bar already parks a region that is behind.
- **Lending a grant to eight relays.** They all launched as a burst opened. One borrower took 14 ms off the median on small machines.
- **A plateau in the gap,** for delays that other work causes. It helped `kestrel` on 20 small machines, and took `osprey`'s headers there from 92 to 206 ms.
- **Copying to every region while most are quiet.** With flapping regions, 0.9% of headers were refused or slow, against 0.7%.
- **Asking for the payload ahead** was not built. The 6 ms before a grant are the age of the best bid at that moment, and an earlier request would only launch an older one.

`TestKestrelBurstReachesEveryRelay` passes on its seed, but others give 300 to 440 ms against its 250, both before and after.
