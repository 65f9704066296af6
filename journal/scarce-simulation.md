# Simulation is scarce

**Problem.** A relay ran 16 blocks at once in order of arrival, and sent a block again after 1 s of silence. go-ethereum needs about 400 ms of CPU for 100 million gas,
so at 20 such bids a second every block slowed every other, and the best bid got 503. The mock only waited, and hid that.

**Choice.** The relays that use one simulator share a line, which the region's first voter keeps. [Block simulators](../docs/dev/block-simulators.md#taking-turns) has the rules.

| Option | Outcome |
|---|---|
| Two at a time at each relay | It fixed one relay. Eight relays would still give one simulator 16 |
| Send the block to one relay, which calls its own simulator | Not built. It leaves other relays' simulators idle, and applies another operator's blacklist |
| **Ask a desk for a turn, and call the simulator directly** | Chosen. It costs a round trip inside the region |
| Raise the limit until blocks slow by some share | Not built, as any share is wrong for some machine. The line minimises the best bid's wait plus its run, which needs no threshold |
| One run for the whole network | [It costs 30 ms at p99](simulating-once.md). A bid that enters three regions at once runs in each. A later copy runs in none |
| Cancel a running block that is beaten | No. A node goes on with it, so the place would only seem free |

## Figures

Each is one run on one machine, in ms. `executed-burst` played four slots. A block alone took 101 ms on 32 cores, and 119 on six. The six also ran nine relays, the links and the builder.

| `executed-burst` | Arrival to valid, p50 | p99 | Blocks that passed | Bid to everywhere, p99 |
|---|---|---|---|---|
| 32 cores, before | 127 | 232 | 148 | 312 |
| 32 cores, with the line | 123 | **163** | 112 | 294 |
| 6 cores, before (void: the load fell behind) | 413 | 844 | 95 | 819 |
| 6 cores, with the line | 211 | 377 | 53 | 605 |

| `osprey`, three slots | Bid to everywhere, p50 | p99 |
|---|---|---|
| No simulator, seeds 1, 1 and 2 | 227, 238, 212 | 373, 370, 305 |
| A mock of 90 ms that carries four, before, seed 1 | 312 | 420 |
| The same with the line, seeds 1, 1 and 2 | 307, 317, 312 | 379, 412, 403 |

The host was busy, most of all in the first two runs with no simulator, so the gap at p99 is understated. Three runs, one with no simulator, answered under 99% of header requests in 200 ms.
A simulator of 90 ms so cost 80 to 100 ms, against a target of 45.

## Only the verdict follows

The copies already overlapped the run. But a bid was served only once a quorum had marked it valid on disk, which takes two hops after the verdict. That was for [T11](bugs/t11-recorded-value.md).
A Gloas block states its value, so there staged receipts now count, and one hop is left. If every relay that knew the bid to be valid dies, the rest record the staged copy of that value as an estimate, and try each copy until beacon nodes take one.
A block's second bid still waits for the marks, as does every bid before Gloas.

| `simulate kestrel --scenario osprey --fast --slots 4`, seed 1, a steady phase of 1.5 s | p50 | p99 | A header's wait, p50 |
|---|---|---|---|
| No simulator | 186 | 235 | 20 |
| 60 to 120 ms, before | 273 | 336 | 51 |
| Staged receipts count | 221 | 282 | 48 |
| With [collateral](collateral.md) too | 189 | 246 | 34 |

| `osprey` on 40 running relays and 32 cores, three slots of 6 s | Seed 1: p50, p99 | Seed 2 |
|---|---|---|
| No simulator | 204, 272 (256, 428 on a busy host) | 210, 294 |
| A mock of 90 ms, before (the same busy host) | 305, 430 | |
| Staged receipts count | 248, 339 | 245, 317 |
| With collateral too | 233, 352 | 229, 425 |

In the first table's third row the simulators began 594 runs, and 157 were of a bid that another region had begun. Only one of those began late enough for news of the first to have come, so no such news is sent.
Likewise only 12 began after news of a better bid's run could have come.

## What did not help

In `simulate kestrel --scenario osprey --slots 4 --simulation 120ms`, seeds 1 to 3 have a p99 of 466, 618 and 449 with the line, and 400, 440 and 353 with no simulator.

| Change | p99 |
|---|---|
| Let a builder have 60 unproven bids, not 6 | The same |
| A simulator with no limit, and no line | 490, 592, 424 |
| With that, hold a grant for 150 ms behind a better bid that is being simulated | 482, 556, 447, with 15% fewer uploads |

## Mistakes

The first line was unfair. It ran the lesser lanes in order of arrival, and let a block that passed hold others back though its blobs were bad. The figures above are of that line.

| Rules | Flood seeds in which an honest bid took over 1.2 s |
|---|---|
| The first | 33 of 800 |
| A bid that is alone from its network goes first, and waits only 200 ms | 5 of 800 |
| Only a valid bid holds others back for long, one that is passed over goes first, and a full lane drops its last | 1 of 2,000 |
| Only believed bids that pass keep strangers to one place | 0 of 2,000 |

`outbid` was a new way for a check to end. Admission took such a bid for unread, kept it for a quorum's news, and could then ask for its payload a second time.
Five of the fixed seeds showed that as soon as the protocol's simulator ran the line.

## The engine in the relay's binary

A second binary would need set-up. So `tollgate` links go-ethereum's `core`, but not its node, miner or peer-to-peer code, and makes nothing until a devnet asks.

| | Without | With |
|---|---|---|
| The binary | 69 MB | 76 MB |
| Packages' start-up (`GODEBUG=inittrace=1`) | 8.1 ms, 1.5 MB allocated | 10.0 ms, 2.1 MB |
| An idle relay's own memory, median of five | 24.7 MB | 25.6 MB |
| Pages of the binary that it has mapped, which relays share | 46 MB | 50 MB |
