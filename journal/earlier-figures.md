# Figures of the second release

These were measured before the bid's path was rebuilt, at the commits that they name, and against the targets of that time.
The soak, the higher rates and the Flashbots runs have not been repeated since.

| Set-up | Hardware | Command |
|---|---|---|
| One machine | A 32-vCPU AMD EPYC VM with other tenants on its host, which runs the relays, the link shaper and the load | `tollgate devnet --scenario kestrel --slots 3 --report out.json` |
| Separate machines | 40 VMs of 2 cores, and 15 larger ones for the load. Their traffic is tunnelled, which limits each to 500 Mbit/s and takes up to one of its cores | [`tollgate layout`](../docs/dev/devnet.md#on-several-machines) with `--set relay.bulk_mbit=500`, and a proposer in each region |

Both have Kestrel's [links and traffic](../docs/dev/devnet.md#scenario-files): 40 relays, round trips of 40 to 180 ms, 1,500-byte packets,
0.5% loss, and 10,000 bids a second for 500 ms. Runs are three or four slots long, so a p99 over slots is their worst.

## The targets

One machine gives the range of four runs at c7575a0, alternating with four of the baseline, b7f3b4f, whose slowest was void. Separate machines give the median
and range of six runs (e582efb and 121df83), and one of the baseline on another set of machines.

| Figure | Target | One machine | Its baseline | Separate machines | Their baseline |
|---|---|---|---|---|---|
| Bid-to-everywhere p99, ms | 225 | 203 to 218 | 233 to 336 | **302** (281 to 329) | 389 |
| Its median, ms | | 170 to 177 | 174 to 195 | 221 (212 to 242) | 215 |
| Slowest final winner, ms | | 198 to 211 | 215 to 250 | 319 (267 to 337) | 582 |
| Bid answered p99, ms | 250 | 173 to 181 | 185 to 269 | **254** (231 to 272) | 285 |
| Value served, % of the best due 250 ms before | 99.9 | 100 | 96.7 to 100 | 99.96 or more | 100 |
| getHeader p99 in the burst, ms | 5 | **12 to 14** | 15 to 61 | **29** (18 to 50) | 57 |
| getHeader refusals, % | 0.1 | 0 | 0 | 0 | 0 |
| Signed block to published p99, ms | 250 | 158 to 167 | 79 to 173 | 129 (121 to 147) | 213 |
| Signed block to payload, slowest, ms | 1,000 | 598 | 600 | 705 | 2,680, across oceans |
| One winner in the burst, with one date, % | 99 | 100 | 98 | **94**: five runs 100, one 67 | 100 |
| The same with no date, % | | 75 | 56 | 58 | 17 |
| One winner once settled, % | 100 | 100 | 100 | 100 | 100 |
| Gossip packets per relay per second | 3,000 | 1,225 to 1,305 | 1,878 to 1,968 | 985 to 1,120 | 1,499 |
| The same at the busiest relay | 3,000 | **3,192 to 3,463** | 4,436 to 5,291 | 1,955 to **3,086** | |
| MB between regions a slot | 200 | 181 to 195 | | 177 to 192 | |
| Peak memory per relay, MB | 512 | 223 to 238 | 220 to 272 | 190 to 211 | 272 |
| Wrong answers and lost bids | 0 | 0 | 0 | 0 | 0 |

- One machine follows how busy its host is. Thirteen runs of nearly the same code on three VMs had a median p99 of 216 ms. Nine met the
  target, and the worst took **503**.
- The separate machines' clocks were tens of milliseconds apart in the first three runs, and set together for the last three, which were slower.
- getHeader waits for a core in both set-ups. With [two real cores each](headers.md), 11 relays that signed every leader ahead had a p99 of 4.3 to 4.6 ms.
- The slowest bids are often a slot's first, which bring 1.5 MB and nine blobs that no relay has seen.
- A v1 payload sent across an ocean on a new TCP connection takes **over a second**. See [distant relays](../docs/proposers.md#distant-relays).

## The worst case, and loss

`--scenario kestrel-worst`: every bid beats the last, and no two payloads share a byte. Each cell has the p99 of each run, in ms.
One machine ran 6c20b6e or d865e20. The headline at 0.5% is above.

| Loss | Headline (225): one machine | Separate machines | Worst case (400): one machine | Separate machines |
|---|---|---|---|---|
| 0% | 217, 219, 197 | **301** | **1,290**, 266, 358 | **474** |
| 0.5% | | | 285, 286, 295 | **445, 434, 547** |
| 3% | **231**, 205, **283** | **341** | 285, 312, 280 | **500** |

In the worst case a relay peaks at 435 MB, and the regions exchange 800 to 920 MB a slot. Value served is 99.9% or more on one machine, but **99.6%** in
the run that stalled for a reason not found, and **99.5 to 99.7%** on separate machines. The baseline's runs of it were void or collapsed.

## Faults and clocks

On one machine, and one run each, unless the row says otherwise. The named files are in `experiments/scenarios`. Agreement is the rounds, of all
asked, in which every relay named one winner.

| Condition | Everywhere p50 / p99 / max, ms | Slowest payload, ms | One date | 1 ms apart | 5 ms apart | No date |
|---|---|---|---|---|---|---|
| A gate dies in each burst: `kill-gate`, worst of three | 183 / 246 / 258 | 601 | 36 of 36 | | | 10 of 12 |
| A region dies in each burst: `kill-region`, worst of three | p99 512, max 598 | | | | | |
| A region dies in a burst, on separate machines | 242 / 659 / 687 | 786 | 12 of 12 | 5 of 5 | 3 of 3 | 1 of 4 |
| `one-region-down` | 200 / 245 / 683 | 598 | 12 of 12 | 5 of 5 | 2 of 3 | 4 of 4 |
| `two-regions-down` | 224 / 262 / 610 | 621 | 12 of 12 | 5 of 5 | 2 of 3 | 4 of 4 |
| A quarter of the clocks out: `clocks-5ms` | 175 / 212 / 242 | 528 | 12 of 12 | 5 of 5 | 2 of 3 | 3 of 4 |
| `clocks-500ms` | 174 / 215 / 231 | 600 | 12 of 12 | 5 of 5 | 2 of 3 | 1 of 4 |
| Every kind of reorg, 16 slots: `reorgs-full` | 176 / 231 / 427 | 579 | 28 of 28 | 10 of 10 | 7 of 11 | 5 of 8 |
| A block simulator that takes 50 ms | p50 223, p99 269 | | | | | |

The checker flagged one bid on the separate machines, as reset 9 ms before its relay was killed. That relay's clock was 13 ms ahead.
[Independent checks](promise-checks.md) have the runs under random faults, power loss and replaced machines.

## Against the Flashbots relay

Three Tollgate relays with no link delay, or `mev-boost-relay` (7781f99) with Redis and PostgreSQL, tuned for speed, on the same 8 cores
and without TLS. Every bid is a whole 1.5 MB body. Each figure is the median of three to five alternating runs, at 7eb9978 for 250 bids a second and b8b194b
for 2,500. The [journal](peer.md) has the method and ranges, and JSON, gzip, 10 KB and 10 MB bids.

| Values, bids/s | Answer p99, ms: Tollgate | Flashbots | getHeader p99, ms: Tollgate | Flashbots | CPU ms a bid: Tollgate | Flashbots |
|---|---|---|---|---|---|---|
| Noisy, 250 | 48 | 77 | 3.9 | 3.2 | 7.8 | 12 |
| Rising, 250 | 72 | 703 | 4.2 | 44 | 13 | 66 |
| Noisy, 2,500 | 43 | 2,970 | 5.2 | 877 | 1.45 | 14.5 |
| Rising, 2,500 | 55 | 9,354 | 12 | timed out | 1.75 | 53 |

The targets at 2,500 bids a second are 250 ms, 20 ms and 2 ms, and a tenth of the peer's CPU, which noisy values meet with no margin.
CPU is that of the burst. `--scenario one-site` counts the quiet bids too, and so reports more. Under it, getHeader took **over 20 ms** in three runs of six.

At low rates the Flashbots relay serves headers slightly faster, its slowest acknowledgements are quicker (78 ms against 124), and it can
return a v1 payload at once. It stores nearly every rising bid, where Tollgate stores one in fifteen and answers the rest "outbid", but it
stores nothing across regions.

## Limits

![Bid-to-everywhere against the bid rate and the number of relays](scaling.svg)

### More relays

On separate machines, under the full burst. No run had a violation. Costs are a mean relay's, but the highest for memory and sessions.

| Relays | Everywhere p50 / p99, ms | One date | Follower: packets/s, CPU ms a slot, MB, sessions | Voter: packets/s, CPU ms a slot | Busiest: packets/s |
|---|---|---|---|---|---|
| 40 on 40 machines | As above | As above | 181 to 639, 662 to 950, 146, 35 | 1,054 to 1,244, about 2,200 | As above |
| 200 on 200 | 219 / 272 | 12 of 12 | 134, 651, 122, 35 | 1,623, 2,327 | 2,240 |
| 1,000 on 200, with `GOMAXPROCS=2` (c7575a0) | 212 / 283; 240 / 359 | 12 and **10** of 12 | 139, 420, 120, 38 | 2,030, 2,121 | 2,533 |
| The same without `GOMAXPROCS` (121df83) | **366 / 628; 362 / 653** | **6 and 13** of 16 | 111, 454, 130, 38 | 1,632, 2,300 | 2,305 |

The target is at most 25% more p99 at 1,000 relays than at 40, and followers that cost at most twice as much. Relays that share a machine
meet it only with [`GOMAXPROCS` set](../docs/configuration.md). A voter has a session with every relay.

### More bids, and worse links

| Change | Set-up | Everywhere p99 of each run, ms | What holds |
|---|---|---|---|
| 30,000 bids/s, 3,000 builders | One machine | 374, 223, 226 | Every promise. One winner in **35 of 36** rounds |
| 100,000 bids/s | One machine | 245, 233, 239, and three void | Every promise |
| 300,000 bids/s | Separate machines, at 85dd993 | 622 | No wrong answer. 4% of bids are refused, and **1.7% of headers take over 200 ms** |
| One builder sends everything | One machine | 207, 206 | Every promise. One stream [falls behind at 150,000 bids/s](bid-flood.md) |
| Links twice as slow | One machine | 352, 337 | Every promise of safety. One winner in **21 of 24** rounds, and publishing takes **300 ms** |
| 50 Mbit/s between regions | One machine | 373, 381, 341 | Every promise, but a payload took 956 ms, and value served fell to **96.5%**. Many read-backs at once [time out](transport.md#many-fetches-into-a-capped-link) |

Whole-body bids stayed at 100 a burst as the rate rose. One machine cannot generate 300,000 bids a second.

### 300 slots

`--scenario experiments/scenarios/soak.toml` runs 40 relays under the full burst, with 3% reorgs. No promise was broken. From slot 100 on, a relay's
mean memory stayed between 140 and 146 MB, with at most 260 goroutines and 123 open files. [Storage](../docs/dev/storage.md#growth) has the disk's growth, and the
[journal](soak.md) the rest.

# Figures from partway through the sixth release

The runs at 919ea3f in [Performance](../docs/performance.md) replaced these. Times are in ms, and misses are in bold.

All 40 relays and the load ran on one 32-core AMD EPYC VM, by `experiments/workloads/run.sh BINARY 2 SCENARIO`. Each cell has three runs of two slots, on new seeds.
They alternated with the fifth release's, whose figures are in brackets. Its first `osprey` and `osprey-full` runs shared a busy host. `osprey-outages` so had one region killed and one frozen.

| p99 | Target | Bid to everywhere | Bid answered | getHeader in the burst (target 80) |
|---|---|---|---|---|
| `osprey` | 220 | **281, 275, 312** (356, 269, 273) | 231, 218, 234 (376, 356, 345) | **86, 105, 92** (55, 35, 31) |
| `osprey-full` | 280 | **356, 328, 340** (537, 354, 329) | 302, 286, 284 (446, 367, 364) | **100, 90, 90** (45, 36, 46) |
| `osprey-pool` | 180 | **253, 257, 250** (245, 257, 271) | 214, 208, 212 (365, 358, 348) | 80, **108, 95** (46, 38, 45) |
| `osprey-outages` | 280 | **304, 316, 314** (654, 529, 676) | 257, 271, 273 (580, 483, 600) | **136, 125, 133** (162, 143, 128) |
| `kestrel` | 170 | **217, 207, 260** (222, 219, 197) | 184, 179, 198 (329, 324, 328) | **91, 111, 123** (41, 34, 29) |

| The middle run | MB between regions a slot | A voter's CPU a slot, ms | Peak memory, MB |
|---|---|---|---|
| `osprey` | 752 (710) | 2,900 (2,901) | 417 (440) |
| `osprey-full` | 1,213 (1,259) | 3,654 (3,814) | 437 (444) |
| `osprey-pool` | 558 (635) | 2,866 (2,765) | 420 (426) |
| `kestrel` | 368 (248) | 2,086 (1,770) | 225 (215) |

With no fault, bid-to-everywhere has not measurably improved. getHeader is slower because it waits for [proof of one winner](bugs/c11-two-winners-for-a-date.md).
The bytes that [deltas](deltas.md) save go to a [fourth region's copy](spare-region.md), which is what halves the time in an outage. None of these 15 runs broke a promise, refused a header or lost a slot.

## v0.6.0, on one machine

All 40 relays and the load ran on one 32-core AMD EPYC VM, at 016d040, by `experiments/workloads/run.sh BINARY 2 SCENARIO`. Each cell has three runs of two slots, on new seeds.
They alternated with the fifth release's (694644c), whose figures are in brackets. In two slots `osprey-outages` has one region killed and one frozen.

A † marks a run whose host was busy: over its batch of two or three scenarios, the VM's cores waited 26 or 51 s in all, against under 11 for the rest.

| p99 | Target | Bid to everywhere | Bid answered | getHeader in the burst (target 80) |
|---|---|---|---|---|
| `osprey` | 220 | **265, 250, 248** (369†, 286†, 288) | 221, 208, 206 (378, 356, 341) | **84, 101, 95** (58, 35, 27) |
| `osprey-full` | 280 | **342, 329, 364** (432†, 396†, 342) | 275, 278, 287 (391, 383, 375) | 80, **88**, 76 (48, 55, 32) |
| `osprey-outages` | 280 | **297, 306, 287** (641†, 745†, 477) | 263, 253, 259 (556, 700, 428) | **117, 116, 130** (159, 148, 146) |
| `osprey-pool` | 180 | **229, 231, 236** (250, 232, 264) | 197, 201, 207 (337, 340, 362) | **89, 124, 98** (48, 45, 31) |
| `osprey-full-pool` | 210 | **286, 321, 271** (461, 394, 403) | 246, 258, 238 (411, 363, 391) | **115, 84**, 71 (67, 39, 46) |
| `kestrel` | 170 | **206, 195, 202** (195, 188, 196) | 175, 175, 170 (303, 331, 315) | **107, 92**, 78 (28, 24, 29) |
| `mixed` | 220 | 181, 197, 184 (189, 229, 595) | 170, 169, 153 (228, 247, 379) | **87**, 73, 77 (33, 45, 42) |
| [`private-blobs`](../experiments/scenarios/private-blobs.toml) | 300 | **327, 303**, 291 (628, 667, 627) | 275, 205, 236 (386, 412, 338) | **81**, 74, **90** (45, 34, 21) |

| The median of the three | Bid to everywhere, p50 | MB between regions a slot | A voter's CPU a slot, ms | Peak memory, MB |
|---|---|---|---|---|
| `osprey` | 186 (214) | 634 (717) | 2,815 (3,016) | 435 (442) |
| `osprey-full` | 230 (269) | 1,029 (1,192) | 3,575 (3,924) | 440 (442) |
| `osprey-outages` | 197 (211) | 707 (790) | 2,962 (3,568) | 409 (423) |
| `osprey-pool` | 180 (182) | 467 (646) | 2,678 (2,632) | 383 (423) |
| `osprey-full-pool` | 213 (298) | 729 (1,102) | 3,374 (3,430) | 441 (443) |
| `kestrel` | 162 (156) | 336 (251) | 2,045 (1,611) | 226 (212) |
| `mixed` | 147 (143) | 459 (406) | 3,026 (2,929) | 307 (278) |
| `private-blobs` | 161 (156) | 1,012 (952) | 4,190 (4,607) | 442 (441) |

v0.6.0's 24 runs broke no promise. In 6 of the fifth release's, over 1% of header requests took more than 200 ms.
The gains are in outages, full blocks from a pool, and new blobs. `osprey` is only a little faster, and `kestrel` is slower.

`kestrel` was also alternated with b7f3b4f, but on so busy a host that the runs settle nothing: 481, 513 and void (4,443, 3,610 and 2,105).

`mixed` draws its traffic from the seed, so its runs compare poorly. Its target is for relays limited to 500 Mbit/s, which these were not.
getHeader is slower because it waits for [proof of one winner](bugs/c11-two-winners-for-a-date.md).
Some of the bytes that [deltas](deltas.md) save go to a [fourth region's copy](spare-region.md), which is what shortens an outage.

### Simulators, replaceable bids and refills

These ran on the same kind of machine, each beside a run of the same seed without the feature. The links have the builds and methods.

| Added to bid-to-everywhere at p99 | Target | Each run |
|---|---|---|
| A simulator of 90 ms in `osprey`, at 7271270 | 45 | 44, 37, 12 |
| [That, with collateral](collateral-speed.md) | 10 | **151**†, **50, 68** |
| [Replaceable bids](bugs/lanes-no-bid.md) in `mixed`; in `osprey` | 20 | **56; 40** |
| [A refill](age.md) among five voters | 10 | 6, **26**, 7 |

In those runs a lowered bid was gone everywhere in 255 and 258 ms at p99 (target 320).

# v0.7.0, on one machine

[Later runs](figures-after-the-window.md) replaced these. Times are in ms, and misses are in bold.

All 40 relays and the load share one 32-core AMD EPYC VM. The build is c0213ff8. Each workload ran for two slots on each of three new seeds, alternately with v0.6.1, whose figures are in brackets.

    experiments/workloads/run.sh BINARY 2 'SCENARIO --set traffic.probes.read_back=100'

A † marks a run whose cores waited over 20 s in all for their host. A ‡ marks a void run, in which the load itself fell behind. The [journal](where-the-time-goes.md#the-final-figures-on-one-machine) has every run and its flags.

| Workload | Target | Bid to everywhere, p99 | p50 | getHeader in the burst, p99 (target 25) |
|---|---|---|---|---|
| `osprey` | 200; p50 150 | **271, 203, 215** (320, 254, 259) | **161 to 182** (186 to 215) | **63**, 18, 23 (111, 82, 85) |
| `osprey-far-twins` | 220 | **232, 224, 237** (287, 275, 279) | 171 to 178 (198 to 205) | 22, 25, 25 (78, 102, 92) |
| `osprey-pool` | 175 | **233, 190, 184** (259, 230, 240) | 149 to 157 (187 to 191) | 19, 18, 17 (98, 95, 92) |
| `osprey-outages`: a region is killed, and then one is frozen | 240 | **566†, 273, 271** (342, 301, 315) | 169 to 211 (200 to 216) | **180, 55, 70** (192, 142, 144) |
| `kestrel` | 170 | **200**, 170, **173** (254, 203, 200) | 137 to 141 (163 to 172) | 22, 19, 19 (92, 88, 95) |
| `mixed`, at 500 Mbit/s | 220 | **233†, 668†, 280** (260†, 531†, 236†) | 131 to 166 (144 to 176) | 24, 17, 22 (103, 82, 88) |
| `osprey-jumping` | v0.6.1's | **605†, 414†, 265†** (336†, 291†, 250†) | 149 to 175 (169 to 177) | **207, 152, 38** (109, 108, 82) |
| `osprey-full`, at 1,000 bids a second | 260 | **593, 460, 366** (336, 322, 343) | 195 to 205 (218 to 228) | **190, 127, 51** (83, 103, 86) |
| `osprey` with a simulator of 90 ms | 45 over `osprey` | **550‡, 334, 343** (338, 307, 302†) | 259 to 272 (227 to 238) | **222, 31, 26** (100, 99, 95) |
| That, with collateral | 10 over `osprey` | **650‡, 419, 550‡** (335, 296, 347†) | 219 to 240 (208 to 220) | **196, 127, 160** (105, 100, 100) |

None of these runs broke a promise, and every slot sold.

**Three workloads are slower than in v0.6.1 at p99, on every seed and even on a calm host.**

- Bids on collateral take 1.4 to 1.9 times as long.
- `osprey-full` takes 1.1 to 1.8 times as long, though its median is better.
- With a simulator and no collateral, bids take 1.1 to 1.6 times as long, and about 35 ms longer at the median.

**On busy hosts, others are slower at p99 too:** `osprey-jumping` on all three seeds, `mixed` on two, and `osprey-outages` in its one starved run. The first two were not run on a calm host. The journal says [what stops each target](where-the-time-goes.md#what-stops-each-target).

| Other figures, for `osprey` unless named | Target | Measured | v0.6.1 |
|---|---|---|---|
| A voter's CPU a slot | 1.4 s | **2.3 to 2.5** | 2.8 to 3.2 |
| MB between regions a slot | 300 | **621 to 622** | 562 to 623 |
| The same in `osprey-pool` | 150 | **443 to 465** | 436 to 468 |
| Peak memory, MB | 512 | 405 to 442 | 423 to 435 |
| Headers refused, also in `osprey-outages` | | 0 | 0 |

`kestrel` was also alternated with b7f3b4f, the [first build](baseline.md) that ran it, on a busier host. Its p99 was **228†, 209 and 171**, against 2,537†, 264† and 286. That build's first run broke promises.

## Measured on earlier builds

These were not repeated at c0213ff8, and pacing has changed since. The method is the same, and the [journal](where-the-time-goes.md#the-figures-of-record-on-one-machine) has the runs.

| Workload | Build | Target | Bid to everywhere, p99 | p50 | getHeader in the burst, p99 (target 25) |
|---|---|---|---|---|---|
| `osprey-strong-tokyo` | 2b5217b5 | v0.6.1's | 234, 230 (325, 305) | 199, 198 (211, 212) | 14, 14 (86, 90) |
| `replacing-osprey` | 2b5217b5 | v0.6.1's | 338, 310 (467†, 414) | 219, 200 (264, 214) | **74, 27** (106, 112) |

In `replacing-osprey` a lowered bid was gone everywhere in **302 and 261** ms at p99 (target 200), against v0.6.1's 302† and 291.
With `--no-load`, the middle relay took **0.51 s** of CPU in 12 s (target 0.25), against 0.64 and 0.65.

`osprey-full-pool`, `private-blobs` and a refill were last timed for [v0.6.0](earlier-figures.md#v060-on-one-machine).

## v0.7.0, on separate machines

Each run is three slots of `osprey` at c0213ff8, set up with [`tollgate layout`](../docs/dev/devnet.md#on-several-machines) and alternated with v0.6.1. Each voter has a VM of 2 cores, with 1,500-byte packets through a tunnel, and 15 larger VMs play the load.
The hosts were shared and their processors differ. The 55 VMs were the least starved of 90, chosen before any run.

| 40 relays | Target | v0.7.0 | v0.6.1 |
|---|---|---|---|
| Bid to everywhere, p99 | 265 | **386, 503, 425** | 334, 720, 1,093 |
| The same, p50 | 180 | **222, 234, 232** | 224, 227, 254 |
| getHeader in the burst, p99 | 50 | 38, **150, 195** | 107, 108, 215 |
| Headers refused, of 1,323 | | 0, 0, 0 | 0, 3, 8 |
| A voter's CPU a slot | 2.0 s | **2.7 to 2.9** | 3.0 to 3.3 |
| The slowest signed block is published | 150 | **190 to 205** | 184 to 227 |
| CPU that other tenants took from a tenth of the machines | | 10, 26, 21% | 10, 28, 35% |

**On separate machines a bid is not clearly faster than in v0.6.1.** The medians are alike, and in the calmest pair v0.6.1 had the better p99. No run broke a promise.

Nor did a run of eight slots with real partitions, power losses and a destroyed machine, in which every slot sold. The [journal](last-machines.md) has that run, and where the time goes.
