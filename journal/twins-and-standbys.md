# A bid that enters at three regions

In `osprey`, 40% of the bids enter at three regions at once. Each region uploaded such a bid and copied it to the others.
Two cures were built: storing it at home in each region (**twins**), and launching it from one region while the others **stand by**. The second is in the product. The first is in `experiments/twins`.

Times are bid-to-everywhere in ms, as p50 / p99. "MB" cross regions in a slot. Simulator figures are `simulate kestrel --fast`, for 4 or 5 slots of seeds 1 and 2.
Devnet figures are two slots of seed 101 on a shared 32-core machine, where like runs differ by about 20 at p99 and 5 at p50.

## The load flattered both

`osprey` lets a bid appear in three regions at one instant. In `osprey-far-twins` it starts in one, and each byte to the other two takes its link.
Before any change the simulator gave 177 / 231 and 178 / 236 for the first, and 183 / 237 and 185 / 249 for the second.
`osprey-strong-tokyo` gave 206 / 293 and 205 / 288, and `osprey-jumping` 153 / 216 and 157 / 225.

## Relays cannot find out in time

A relay hears of another's launch a link later, and by then it has launched too. These were tried in the simulator, before dates and the new pacing.

| Rule | `osprey` | Uploads a slot | MB |
|---|---|---|---|
| None | 177 / 231, 178 / 236 | 388, 390 | 436, 434 |
| A bid waits while an equal one is in flight | 177 / 231, 180 / 237 | 388, 388 | 436, 432 |
| And a builder's worse-placed regions wait blindly for the best one's `Valid` | 184 / 266, 187 / 264 | 324, 317 | 396, 403 |
| And they wait only for the bids that did go to three | 181 / 231, 182 / 237 | 316, 306 | 417, 410 |

Waiting blindly costs 30 at p99, since a quarter of the bids that such a region sees went nowhere else. Waiting is free if the relay is told, and only the builder can tell it.
So an unmarked bid is launched once only if its copies come a link apart, or more. That rule stays, as it is also how a standby hears of the launch.

## Standbys

Each relay tells listed builders its lead, which is how far ahead it dates a bid. The client adds its own round trips, and asks all but the soonest relay to stand by.
The flag needs no trust, since it delays only the bid that has it. [The stream's page](../docs/dev/stream.md#several-relays) has the rules.

| Simulator | Without | Every bid | As built: near relays do not stand by in a race |
|---|---|---|---|
| `osprey` | 159 / 201, 158 / 205 | 160 / 210, 160 / 215 | 160 / 199, 158 / 198 |
| Its uploads a slot; MB | 362; 516 | 244; 448 | 250; 452 |
| Its final winner | 195, 191 | 194, 189 | 196, 192 |
| `osprey-jumping` | 153 / 224, 152 / 211 | 153 / 227, 153 / 205 | 153 / 227, 152 / 204 |
| Its final winner | 210, 186 | 249, 199 | 219, 190 |
| `osprey-far-twins` | 166 / 240, 166 / 243 | 165 / 212, 163 / 203 | 165 / 215, 163 / 203 |
| Its uploads a slot; MB | 321; 498 | 254; 463 | 253; 461 |

In a burst the chosen region may be in its gap while another has room. The schedulers' yielding already handles that, so near relays are left to it. Nearly all the saving is in the steady seconds anyway.

| Devnet | Without | With |
|---|---|---|
| `osprey` | 180 / 234 | 176 / 220 |
| Its launches a slot; MB; a voter's CPU, s | 350; 666; 2.06 | 240; 590; 1.89 |
| `osprey-far-twins` | 170 / 251, 176 / 234 | 180 / 260, 179 / 232 |
| Its launches a slot; MB | 254; 728, 730 | 233; 584, 581 |
| `osprey-outages`, with no refusal in either | 166 / 293 | 168 / 299 |
| Its launches a slot; MB | 393; 767 | 244; 690 |
| `osprey-jumping`; `osprey-strong-tokyo` | Not run | 151 / 202; 196 / 237 |

The second pair for `osprey-far-twins` is of an earlier build, whose standbys had the same effect on far relays. The devnet does not show the simulator's gain there, and its median is 3 to 10 worse.
A guess, not tested, is that the wasted uploads had kept the far relays' pieces warm.

Two details mattered:

- A standby that uploads as soon as it sees the bid stored saves little, since the next bid is stored about 45 ms later. It waits 300 ms, and by then is nearly always outbid.
- It cannot answer `saved` without the upload. Equal ranks do not make equal payloads.

The price is a failover. If the chosen relay has just died, the bid leaves up to 130 ms later than it would have. Once a region is seen to be lost, nobody stands by.

## Twins

The client marked each bid that beat its earlier ones, with how far apart its bids were. A region took the marks from some height up, set by its controller's gap and announced ahead, so that all three took the same bids.
A relay believed a builder after three bids that its other regions had found valid within 30 ms, and a miss cost four. A twin whose partner was overdue was copied, and held no lower bid back until three regions had launched it.
In the simulator no twin that was alone, missing, late or different kept a proposer past 200 ms.

| Simulator, `osprey` | Time | Uploads | MB | getHeader p99 |
|---|---|---|---|---|
| No twins, on an early state of the new pacing | 160 / 213, 158 / 208 | 368 | 529 | 9 |
| Twins in the burst too, as close as the controller allowed | 192 / 428, 186 / 385 | 490 | 438 | 216, 179 |
| At least 64 ms apart for a builder | 180 / 332, 184 / 280 | 472 | 493 | 233, 135 |
| At least 128 ms apart | 172 / 271, 171 / 264 | 418 | 460 | 94, 73 |
| No twins, on a later state | 160 / 211, 157 / 198 | 367 | 520 | 9 |
| Twins only while a builder bids slowly | 161 / 214, 158 / 207 | 447 | 477 | 9 |
| No twins, with every big builder's bid at three regions and 60 bids a second in the burst (one seed) | 140 / 191 | 459 | 456 | 9 |
| Twins, with the same | 133 / 189 | 659 | 442 | 79 |

On the devnet the slow builders' twins gave 171 / 224, 724 MB and a getHeader p99 of 45. Without them it was 173 / 216, 670 MB and 18.

The lean model had promised 133 at p50, with a fifth of the bytes. The product differs from it in four ways.

1. **A date needs notice.** Voters' words lead the clock, so a twin cannot be dated sooner than 100 to 124 ms, whatever its receipts do. The best region's ordinary copy is dated at 112.
2. **The slowest of three uploads decides.** Each takes 25 ms of its relay, and a relay that two builders share took 50 to 90.
3. **One builder's bids are a thinner stream** than all the bids that a region sees. So a best bid waits longer for one that carries it.
4. **The bytes come due later.** A builder's next copied bid needs the pieces that its twins left at home. The model had no pieces.

A lone twin in the steady seconds did take 112 to 135, where a copied bid took 127 to 179. Those bids are not the median or the tail.
Twins also need a builder that is near three regions at once. A gateway is in one place, and its uploads to far regions can be no quicker than the relays' copies, which take the same links.
Uploading unasked would remove their extra round trip, and was not built.

Neither cure reaches 300 MB a slot.
