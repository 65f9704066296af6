# The fourth release, on separate machines

The targets are that release's. The figures come from 40 VMs of 2 cores and 15 larger ones for the load, set up with [`tollgate layout`](../docs/dev/devnet.md#on-several-machines).
They have Kestrel's [links and traffic](../docs/dev/devnet.md#scenario-files): round trips of 40 to 180 ms, 1,500-byte packets, 0.5% loss, and 10,000 bids a second for 500 ms.
Other tenants took up to 45% of a machine's CPU, and one such machine sets a run's tail, so the middle relay's figure is given too. Trials on the noisiest machines had a p99 of 736 to 1,066.

## Bid-to-everywhere

Three runs of ten slots each, at 16d4555 or aa423c3, alternating with the third release (8133751) on the same machines and seeds.

| Scenario | Target | p99 | Middle relay | Third release | Its middle relay |
|---|---|---|---|---|---|
| `kestrel`, the headline | 200 | **269, 234, 258** | 246, 223, 240 | 407, 241, 268 | 245, 228, 245 |
| `busy-relay` | 240 | 223, **290, 264** | 214, 239, 232 | 250, 329, 312 | 240, 278, 251 |
| `mixed` | 240 | **1,702, 726, 431** | 767, 680, 419 | 640, 921, 488 | 567, 826, 424 |
| `kestrel-worst` | 320 | **413, 416, 607** | 397, 406, 382 | 398, 437, 456 | 387, 424, 445 |

The headline's median is 186 to 198. `mixed` is slowest when many builders have blobs of their own, or over 1 MB of transactions each.
Blobs sent ahead have been [limited](overload.md) since, and its first seed then gave **739** (506), on other machines. The [journal](true-window.md) shows where a bid's time goes, and the rooflines.

These are single runs of ten slots at aa423c3, or of four to eight at 3066ceb where marked †. The slots last 4 s, except where relays die.

| Case | Target | p99 | Middle relay | Third release's middle relay |
|---|---|---|---|---|
| `tiny-payloads` | 180 | **332** | 199 | |
| No blobs sent ahead | 220 | **281** | 256 | 291 |
| `late-winner`: the winners' median, and the slowest | 250 | **341, 393** | | 407, 477 at the last relay |
| `private-blobs` † | 240 | **1,301** | 861 | 1,482 |
| `stock-builders`, direct †; in the burst alone | 270 | **336**; 264 | 332 | 334, on other machines |
| Through a gateway †; in the burst alone | 10 over streaming | 282; 223 | 279 | |
| Streamed, with no blobs ahead of a bid †; in the burst alone | | 278; 235 | 274 | |
| Streamed, with blobs known seconds ahead, which no gateway can be told | | 241; 238 | 232 | |
| Six busy loops on one relay; none | 10 apart | It missed 246 bids | **271**; 242 | 298 |
| A simulator that takes 100 ms | 45 more | **1,956** | 361 | |
| A region's first relay dies in each burst | 300 | **358** | 303 | |
| A region dies in each burst † | 300 | **481** | 482 | |
| 3% loss | 200 | **344** | 297 | 255, on other machines |
| [9,000-byte packets](packet-sizes.md), on other machines | | 246 | 241 | 273 |

## Other figures

From the three headline runs.

| Figure | Target | Measured | Third release |
|---|---|---|---|
| Bid answered, p99 | 200 | 198 to **211** | 198 to 222 |
| Least value served, % of the best due 250 ms before | 99.9 | 99.93 | 99.33 |
| getHeader in the burst, p99 | 50 | 50 to **64** | 37 to 44 |
| Its median, over a status request's | 1 | **5 to 7** | |
| getHeader refusals | 0.1% | 0 of 13,350 | 2 |
| Signed block to published, p99 | 200 | 180 to **220** | 202 to 245 |
| Signed block to payload, slowest | 1,000 | 767 | 911 |
| CPU a slot: a voter; a follower | 1,400; 500 | **2,080 to 2,270; 990 to 1,030** | 2,080 to 2,190; 1,030 to 1,130 |
| Gossip packets a second at the busiest relay | 3,000 | 2,500 to 2,700 | 1,960 to 2,460 |
| MB between regions a slot | 250 | 205 to 207 | 194 to 197 |
| Peak memory, MB | 512 | 275 | 277 |

A [shorter wait for proof](one-winner.md#a-shorter-wait) has since taken getHeader's p99 to 43, in one run of eight slots at 31fc217. In the other scenarios memory peaks at 447 MB. Value served falls to **98.9%** in `kestrel-worst`, and to **nothing** for some requests in `mixed`.

**One winner.** In 1,520 rounds that asked all 40 relays for one date, over all the runs at 1,500 bytes, no two answers differed. The third release's differed in 23 rounds of 440.
A relay that is behind refuses instead: 1 request of 9,600 in the headline and `busy-relay` runs, and up to **1.6%** where relays were overloaded.

No run had a wrong answer or a lost bid. Five broke a promise of time, with no fault but overload. In three, relays went on refusing. In two, a payload took **1.1 or 1.4 s**.

## Larger networks

One run of 12 slots at a167e86 started 1,000 relays at once on empty disks, under the light traffic of `experiments/scenarios/many-relays.toml`. Each voter had its own machine, and 15 of 8 cores shared the followers.
All promises held, and 160 relays named one winner in 120 of 120 rounds, with no refusal. Bid-to-everywhere had a p99 of **278**, and getHeader **83**. The busiest voter sent **3,900** packets a second.
The [second release](earlier-figures.md) also ran 100,000 bids a second and 300 slots.

