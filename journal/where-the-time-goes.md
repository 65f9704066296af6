# Where the time goes

## The question for separate machines

On one machine forty relays share 32 cores and a disk, so it cannot say whether a relay with two cores of its own is computing, sending, on disk or waiting, nor which relays are last and why.
It also misjudges pacing: gaps that won there refused headers on small machines. So `osprey` is run at full size before the redesign and after it.
The smallest cluster for that has 40 relays of two cores, and 15 machines for the load.

## Method

[`experiments/where`](../experiments/where) joins the clients' history, the relays' debug logs and ten readings a second of each machine. A run is three slots of `osprey`, with about 1,100 best bids, and reads back 20 bids.
A best bid is everywhere when the last relay shows its **carrier**: itself, or a better bid. "Typical" is the mean of the 45th to 55th percentiles. Times are in ms.

**The limit** is the [roofline](roofline.md) of the same bids. A bid leaves when it is due, its new bytes pass once through a gigabit interface, a sync takes 1 ms and 1 ms a MB, and each relay waits only for the three receipts that can reach it first.

The 40 machines have 1,500-byte packets, and tunnels that use their cores. Their processors differ. **The pool was starved:** other tenants took over 38% of the CPU of a tenth of them, and over 60% of one's. No machine was replaced, and no run is left out.

## Before the redesign

The build is 371d8588. One machine ran seed 7201, while other work used some of its cores. Forty ran seeds 7211 and 7212, alternately with v0.6.1.

| p50 / p90 / p99 | 371d8588 | v0.6.1 | The limit |
|---|---|---|---|
| One machine | 188 / 228 / 255 | | 88 / 112 / 152 |
| Forty, seed 7211 | 306 / 469 / 647 | 280 / 403 / 556 | 88 / 112 / 152 |
| Forty, seed 7212 | 281 / 384 / 573 | 363 / 683 / 952 | 95 / 113 / 152 |

| Stage | One machine: typical | Slowest 1% | Forty: typical | Slowest 1% |
|---|---|---|---|---|
| Until the carrier is due | 10 | **85** | 47; 33 | **252; 543** |
| Until its grant | 8 | 5 | 17; 18 | 10; 38 |
| Made, coded and uploaded | 16 | 18 | 25; 26 | 21; 33 |
| Validation | 6 | 5 | 9; 10 | 5; 13 |
| Copies, less the link | 10 | 10 | 24; 20 | 65; 10 |
| The holder's check and sync | 6 | 6 | 10; 11 | 17; 7 |
| Links | 88 | 82 | 105; 97 | 80; 121 |
| Receipts, the stamp, timers and the probe | **43** | **48** | **68; 67** | 222; 32 |

| When half / 90% / the last had finished | One machine: typical | Slowest 1% | Forty, seed 7211: typical | Slowest 1% |
|---|---|---|---|---|
| Holders have it, from the grant, less the link | 30 / 40 / 42 | 30 / 40 / 43 | 52 / 70 / 78 | 76 / 83 / 92 |
| Holders have synced it, likewise | 36 / 47 / 49 | 35 / 44 / 47 | 58 / 79 / 89 | 84 / 100 / 109 |
| Relays show it, from when the best bid was due | 184 / 185 / 187 | 258 / 258 / 259 | 268 / 279 / **305** | 365 / 371 / **673** |

| The 40 machines in the bursts, both seeds | Middle | 90th percentile | Most |
|---|---|---|---|
| Computing, % of their cores | 37; 39 | 57; 55 | 62; 62 |
| Taken by other tenants, % | 5; 5 | 38; 43 | 63; 61 |
| A thread waits for a core, % of the time | 29; 34 | 49; 50 | 76; 58 |
| The disk is busy, % of the time | 2; 3 | 5; 6 | 11; 8 |
| Sent, % of a gigabit | 9; 10 | 16; 17 | 17; 20 |

**Machines mostly waited.** The middle one was idle for over half of the burst, and its disk and interface for nine tenths. They waited for the next grant, for the links, and for a stamp's time to come: on one machine a relay had its three receipts about 40 ms before it showed the bid.
A second of the burst had 49 launches on one machine, of which 31 led, and 28 to 30 on forty, of which 16 to 18 led. So the first thing to change is how relays coordinate: when a bid leaves, and when it counts.

**Why the last were last.** On one machine there is no tail among relays, and the slow bids are those that fall in a gap between launches. On forty the tail is a slower machine.
With seed 7211, one relay that lost 63% of its CPU was last for 97% of the slowest tenth, and 300 ms behind the rest. With seed 7212 no one relay was last for over 20%. Less CPU for each relay shortens that tail.

## The second question for separate machines

The first build with the redesign, 0ec9e21d, was faster on one machine and far slower than v0.6.1 on forty starved ones. Which of its extra work is to blame: the fourth region's copies, the hedges that go to starved voters, or the finishing of echoed bids?
