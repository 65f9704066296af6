# Queues that regions share

## The problem

With collateral, `osprey`'s p99 was 547 to 906 ms against v0.6.1's 289, and half of the runs broke P5's 200 ms. `osprey-full` took 284 to 710 against 310 to 442. We blamed [the right of way](right-of-way.md), and were half right.
Timelines from [`experiments/where`](../experiments/where) showed four causes.

1. **Each region paced itself as if it were alone.** That is true while the others yield. But full cores make the leader miss a beat, and then all five launch. There were 57 launches a second where 42 are usual, which kept the cores full until the burst ended.
   Only a first slot suffered, since regions then do without their spare copies for 15 s.
2. **Nobody yielded to a pledge.** Only the `Valid` after the verdict had its region's gap and floor, and by then its value was 100 ms old.
3. **Standbys launched a pledge again,** about 120 ms after its first relay had.
4. **Two late launches made bids heavy.** A burst's own queue gives two. Small ones also mislead: 300 KB in 90 ms scales up to call 1.2 MB heavy, on a machine that carries 4 MB in about 100. Only 2 to 4 grants in 300 needed the way, but each episode held every region for about 350 ms.

## What each change gains

Running relays had a 32-core machine, on seeds 7520 to 7522. Each row adds to the one above. Figures are p99 in ms. A star marks a breach of P5, and a dagger a void run, in which the load fell behind.
Rows were alternated in pairs, on three machines. Those of one slot show the worst case. [The patch](../experiments/right-of-way/switches.patch) has every variant, for 78d699c4.

| Change | Slots | Collateral | `osprey-full` |
|---|---|---|---|
| None | 2 | Not run again | 741, 326, 457 |
| Heavy goes by the quickest launch of 12 s | 2 | 1,488* on a starved host, 667*, 559† | 359, 511, 280 |
| The same | 1 | | 892, 429, 406 |
| Pledges are yielded to, and launched once | 2 | 361, 506, 905* | |
| A delay past 70 ms counts again for each region that launches | 1 | 375, 293, 535† | 343, 367, 284 |
| Past 50 ms | 1 | 276, 293, 462 | 370, 321, 261 |
| Only better-placed regions count, and twice | 1 | 441, 286, 895* on a starved host | 389, 382, 357 |
| v0.6.1, alternated with the row above | 1 | 383, 274, 320 | 475, 343, 507 |

So narrowing the way cured nothing by itself on running relays, and sharing the queue did most. Plain `osprey` took 204, 192 and 220 with the limit of 50 ms, against 458, 225 and 210. The 458 was that machine's first run. In the last set it took 204, 201 and 246.
**Collateral is still slower than v0.6.1 there,** and can still break P5 on a starved host.

**As built,** a queue is also shared only while there is a backlog. That last condition was not timed on those machines, and it gives up the simulator's gain on small ones.
On a quicker machine, which other work shared, collateral then took 274, 391 and 255. The one run of 78d699c4 beside them took 277, on the seed of the 391.

The simulator separates the smaller changes. These have two slots, on seeds 1 and up.

| Change by itself | Workload | Before | After |
|---|---|---|---|
| The quickest launch of 12 s | `osprey-full`, `--fast --tenants`: p99 | 427, 478, 562, 582 | 354, 332, 336, 402. With no way at all: 325, 278, 404, 306 |
| The same | `osprey` on small machines: p99 | 869, 1,026, 697, 916 | 674, 903, 684, 772. With no way: 761, 829, 733, 854 |
| A delay past 70 ms is shared | The same | 674, 903, 684, 772 | 685, 778, 393, 639 |
| A pledge is launched once | Collateral, `--fast`: uploads a slot | 311, 312 | 285, 288 |
| Pledges are yielded to | The same, whose verdicts take 45 to 90 ms | 311, 312 | 307, 309 |
| The same | A story whose verdicts take 150 to 300 ms: uploads a second | 321 | 114 |

## What failed

- **Sharing every delay with every region.** It slowed the best-placed region as a burst opened. `kestrel` on 20 small simulated relays lost 7 to 48 ms at p99 on five seeds of eight, and `TestKestrelBurstReachesEveryRelay` failed.
  Counting only better-placed regions missed that test's 250 ms by 0.7. With the backlog as a condition, seven of the eight seeds are as they were with no sharing, and the eighth takes 484 for 479.
- **Forgetting a quick launch only after 12 s.** On slow disks the proposer's bid was then 1,100 ms old and not 540, and the next slot was slow. So a launch of over 400 ms ends the period at once.
- **Dropping the spare as soon as the backlog passes 100 ms.** Alone it gave collateral 750†, 302 and 930*. With sharing past 70 ms it gave 332, 310 and 357. But a region's loss soon after slow disks then had dates refused, in `TestARegionsLossCostsNoDateThoughDisksHaveLatelyBeenSlow`.
- **No spare while bids are pledged.** Alone it gave 899*, 297 and 423†, and with the last two 321†, 287 and 307. One builder's collateral would take the spare from everyone for good.
- **Allowing for a simulator's time when a rival's value is compared.** It saved a tenth of the uploads without collateral, and no time.
- **Dropping the rule on a slow first upload.** It fired in two of eight simulated cases, each time on a cold network, and one seed was slower without it. It stays.

## Why collateral still adds more than 10 ms

A pledge is encoded for the simulator, and is stored and announced twice. A voter takes 2.8 s of CPU in a slot where `osprey` takes 2.1, and forty of them then fill the 32 cores during a burst. Launches must be fewer, and each is later.
In the simulator, whose `--fast` relays have cores of their own, the median is 163 against 153 with no simulator, and 215 with a simulator and no collateral. Its p99 is 229 against 194.
On running relays collateral does gain at the median, which is 192 to 221 against about 265 without it.

## Under overload

These are runs of six slots on four cores, before the last two conditions were added. `overload-200mbit` broke P1 or P4 in seven runs of seven, and in six of seven before these changes.
`overload-100mbit` passed twice with either build. In one run each, `overload-cores` passed where it had broken P5, and `overload-blobs` had 5 violations where it had 16.
