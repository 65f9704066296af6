# What stops the targets for large blocks

## The problem

The [roofline](roofline.md) of `osprey` is about 100 ms at the median and 152 at p99, and running relays took 190 and 250. It did not say which of the costs between them could be removed.

## The protocol's floor is above the links'

The roofline lets each region learn of whichever three copies are nearest to it. But all relays must name one winner for a moment, so a bid is visible only when three holders' receipts could each have reached every relay.

| Entry region | eu-west | us-east | eu-north | us-west | tokyo |
|---|---|---|---|---|---|
| Links alone, ms | 110 | 98 | 110 | 108 | 150 |
| With [one winner](one-winner.md) | 110 | 123 | 130 | 140 | 150 |

With a spare copy, an earlier stamp could win most of that back. But a voter has already given its word for the next 75 to 90 ms when it hears of a bid.
That lead would have to shrink to about 50, and then calm header requests would wait too. It was not built.

## Taking costs away

`simulate kestrel --scenario osprey --fast`, three slots of one seed, with [each cost scaled](../experiments/bid-path). Like runs differ by about 10 ms at p99.

| Simulated | p50 | p99 |
|---|---|---|
| As built | 184 | 239 |
| Checks, hashing and syncs are free | 178 | 232 |
| Packets cost half | 165 | 200 |
| Packets are free | 152 | 181 |
| All of those are free | 139 | 165 |
| And every bid is granted at once | 129 | 157 |

So with gigabit interfaces no faster code reaches 220 at today's pacing. A burst's bid is 950 KB of new bytes, and they pass through three interfaces on the way to each of 12 to 16 holders.
The model makes a relay's sending and receiving share one gigabit, so it overstates this somewhat.

A lone bid on 21 running relays shows no large step either. In ms from its grant, at the median, with six cores for all of them:

| Made by the load | Coded | Received | Valid | At the last far holder, less the link | Synced there |
|---|---|---|---|---|---|
| 4.5 | 5.5 | 16 | 23 | 36 | 42 |

## Pacing

In a burst each region launches a bid every 85 ms or so, unevenly, and half are overtaken by a better-placed region's. The tail is the longest gaps between the rest.

| p50 / p99, ms | Simulated, fast machines | Simulated, small machines | 40 running relays on one machine, three seeds |
|---|---|---|---|
| **As built** | 189 / 244 | 298 / 469 | 235 / 368, 203 / 276, 212 / 382 |
| A least gap, and a fifth of the square law | 187 / 228 | 327 / 450 | 220 / 411, 209 / 303, 211 / 310 |
| A fixed gap, the same for all regions | 186 / 225 | 308 / 422 | Void, void, 267 / 400 |
| The best-placed region launches three times as often, and the rest seldom | 171 / 216 | 280 / 386 | 208 / 309, 222 / 338, 249 / 364 |

Each column has its own hand-picked gaps. The running relays played three 6 s slots with few quiet bids, which is harder than the scenario. The variants' runs had a busier host than the first row's.

**None was kept.** I expected the simulator's gains to carry over, but the 32 cores are nearly full in a burst: with a third more launches the load itself fell behind.
In the last row, one region's entry relays took 40 to 45 ms to find a bid valid, where they took 26 to 36. That row also suits only traffic in which every region has nearly the best bid. It deserves a trial on separate machines.

## CPU

So on one machine the limit is CPU, and the devnet's own links and load take a quarter to a third of it. In a burst, control packets took 26% of the relays' share, waking threads 18%, reading bulk 16% and storing it 10%.

| Change | Result |
|---|---|
| **A manifest's pieces are looked up together, by a 64-bit hash** | `BenchmarkManifestsOfKnownPieces`: 1.18, 1.12 and 1.06 ms before, and 0.64, 0.63 and 0.59 after |
| Huge pages for the heap | A voter's CPU was 1,816 and 2,022 ms a slot, against 1,927 and 1,901 |
| Reading a delta's sources in order before it is expanded | With cold caches 1.29, 1.07 and 1.05 ms, against 1.22, 1.47 and 1.31 |
| Holders take the entry relay's word that a delta makes its payload | It would save 5%. Not built, since a coder's bug could then lose an acknowledged bid |
