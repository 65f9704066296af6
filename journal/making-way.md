# A lowered bid makes way

**The problem.** With [lanes](lanes.md), a lowered bid should be gone everywhere in 320 ms at p99, and under 0.5% of a burst should have no bid. On 40 running relays it took 373 ms. With random faults it took 900 ms, and 0.9% had no bid.

The simulator and the code showed three causes.

- With many builders, one builder's next bid is seldom the next to be stored. So its lowered bid hid newer ones until its cut, at 270 ms.
- A late bid was spared until its own builder's next, even if another's had landed. That took up to 925 ms.
- The cut that answers need ended every bid over 400 ms old, spared or not. With syncs of 500 ms, a builder that never paused had no bid.

## The design

The builder's relay tells every relay at once that a bid is lowered, and the lowest offer that has followed it. The bid is passed over from the moment that a newer one is visible and beats that offer. Admission counts it at that value. If there is no other bid, it is still served.
The news has no votes and is not repeated, since cuts still keep P7. Only an auction's last bid is spared its cut, for up to 2 s, and only if it fell by at most 2%.

## Options

These are slots of `replacing` with seed 1 on 40 simulated relays, with `--fast` and a steady phase of 1.5 s. Times are p50 and p99, in ms.

| Rule, in slots 1 to 12 | Everywhere | Gone | No bid |
|---|---|---|---|
| Cuts alone | 167, 262 | 175, 282 | 0% |
| Each relay makes a cut when a newer bid is stored | 162, 245 | 165, 257 | 0.13% |
| The winner is worked out with the lowering (chosen) | 162, 254 | 165, 269 | 0% |

The second rule lost because a cut cannot be taken back. A bid's visible time moves earlier as more receipts come, so two bids could each seem the newer, and end each other. That left 5.5% of six slots with no bid.
Ordering them by their lowerings too cured most of it, but not when that news was lost. A follower could also get the cut just before the newer bid.

Two more changes were tried on slots 4 to 7 and 11, each by itself. Neither was kept then, as each made some slots' p99 better and others' worse.

| Change | Everywhere, p99 in each slot | Cost |
|---|---|---|
| Neither | 269, 234, 254, 234, 340 | |
| Admission counts a lowered bid at its new value at every relay | 243, 194, 259, 244, 340 | 7% more uploads |
| Cut after 120 ms, not 150 | 231, 204, 239, 238, 343 | A large replacement has less time to land |
| Firm bids | 182, 190, 187, 195, 358 | |

## Where the tail was

We blamed the runner-up's share of the window. That was wrong: storing it less often made the tail longer.
The slow bids were those that became the best because others fell. Bids that stood at their old values first kept them unread, and then hid them once they were stored. Curing only one of the two gains nothing.

These are on 15 simulated relays, with each slot played from a cold start. Times are p50, p90 and p99.

| Slots 4 to 7 of seed 1 | Everywhere | Gone, p99 | Uploads a slot |
|---|---|---|---|
| Before | 164, 202, 259 | 273 | 310 |
| A grant that comes back unused does not delay the next | 163, 200, 260 | 275 | 315 |
| That, and a runner-up is stored only if there is none | 165, 224, 311 | 289 | 252 |
| The first, and admission counts a lowered bid at its new value | 161, 194, 258 | 259 | 364 |
| And that value is the lowest later offer, not the first | 160, 187, 231 | 248 | 366 |
| Firm bids | 142, 168, 195 | | 134 |

| Everywhere, p99 | Slots 1 to 8 of seed 2 | Four slots of Osprey, 40 relays |
|---|---|---|
| Before | 225 | 245 |
| The last two changes (chosen) | 207 | 249 |
| With the unused grant too | 192 | 264 |
| Firm bids | 184 | 246 |

The unused grant's rule was dropped, since it cost Osprey as much as it gained elsewhere.
A profile also showed that weighing offers took 13% of the simulator's time, mostly for bids that had long been stored. Those are now forgotten as they land.

## On 40 running relays

The relays and the load shared one 32-core machine. Each row is one run with 6 s slots: seven with a steady phase of 0.7 s, or for Osprey three with one of 3 s.

| Traffic | Rule | Everywhere | Gone | No bid | getHeader p99 |
|---|---|---|---|---|---|
| `replacing`, seed 71 | Cuts alone | 202, 411 | 195, 373 | 0% | 116 |
| | Each relay cuts | 182, 332 | 178, 301 | 0% | 113 |
| | Chosen | 173, 323 | 171, 294 | 0% | 100 |
| | Firm bids, two runs | 187, 302 and 182, 275 | | | 84 and 85 |
| With random faults, seed 72 | Cuts alone | 196, 507 | 226, 900 | 0.89% | 125 |
| | Each relay cuts | 178, 496 | 186, 470 | 0.40% | 155 |
| | The same, on a busier host | 194, 620 | 198, 625 | 2.02% | 153 |
| | Chosen | 189, 520 | 192, 479 | 0.09% | 120 |
| | Firm bids | 185, 654 | | | 111 |
| `replacing-osprey`, seed 73 | Cuts alone | 220, 294 | 182, 277 | 0% | 94 |
| | Each relay cuts | 223, 308 | 179, 277 | 0% | 94 |
| | Chosen | 218, 303 | 179, 287 | 0% | 98 |
| | Firm bids | 199, 276 | | | 83 |
| With random faults | Chosen | 245, 389 | 193, 282 | 0% | 100 |

With the chosen rule no promise was broken, every slot was sold, and replacing changed the winner in 7 of 20.
"Each relay cuts" lost a slot in its first run with faults. In its second, a working relay's best bid got no answer. Neither history was kept, so neither cause is known.

## After the change to admission

No quiet machine was to be had, so these single runs do not show the change's gain. The 40 relays' host kept 2 to 9 of their 32 cores waiting, on average. The five relays shared three busy cores with a lighter load.

| Relays | Traffic | Slots sold | Everywhere | Gone | No bid | Violations |
|---|---|---|---|---|---|---|
| 40 | `replacing`, seed 71, before the change | 9 of 10 | 254, 738 | 232, 500 | 0.49% | 0 |
| | After it, when the host was busiest | 10 of 10 | Void | | 6.1% | 37 |
| | Firm bids | 10 of 10 | 286, 647 | | | 0 |
| | With random faults, seed 72 | 7 of 7 | 206, 714 | 211, 597 | 2.66% | 0 |
| | `replacing-osprey`, seed 73 | 5 of 5 | 270, 586 | 207, 329 | 0% | 0 |
| | Firm bids | 5 of 5 | 262, 611 | | | 0 |
| 5 | `replacing`, seed 71 | 20 of 20 | 224, 598 | 206, 432 | 0% | 0 |
| | Firm bids | 20 of 20 | 197, 678 | | | 0 |
| | With random faults, seed 72 | 20 of 20 | 270, 1,287 | 234, 633 | 1.51% | 3 |

The runs with violations are among the [unexplained](unexplained.md). On 15 simulated relays, seed 71's ten slots have a p99 of 294 ms before the change, 288 after it and 266 with firm bids. A lowered bid is gone in 307 and 270.

## What is still missed

[A later fix](bugs/lanes-no-bid.md) has newer figures.

- **Gone and no bid, for `replacing` with faults.** In the quiet run all but one slot had every lowered bid gone in 360 ms. That one had ten builders with 18 private blobs each, and its best bids took 339 ms to be everywhere at the median.
  A bid that is lowered at once cannot then be both served and gone in 320 ms. Only faster storing helps.
- **Everywhere at p99,** which was 21 to 48 ms above firm bids' in the quiet runs. In the simulator it is now 3 above for Osprey, and 22 and 23 above for two seeds of `replacing`.

Firm traffic pays nothing for lanes in the simulator. Three slots each of `mixed` and `osprey` gave the same times, uploads and message rates at 59d79baf as at its parent. That was not timed on running relays.
