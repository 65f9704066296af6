# A spare region's copy, and one copy for a bid that enters at three regions

## The problem

us-east is among the nearest three regions of all five. When it dies in a burst, every bid waits until that is noticed, and [noticing cannot be quick enough](overload.md).

## Options

Bid to everywhere, p50 / p99 in ms, from one run each. The simulated runs have fewer quiet bids than their scenarios. A figure in brackets is the same build's with no spare.

| Who sends a fourth copy | Regions die | `osprey`, healthy | `kestrel`, healthy | Bytes between regions |
|---|---|---|---|---|
| Every region, on one 32-core machine | 216 / 331 (214 / 649) | 214 / 330 (201 / 285), on a busy host | | +35% |
| Every region, on simulated small machines | | 297 / 461 (275 / 364) | 200 / 252 (192 / 243) | +40% |
| Every region for small bids, and two for large ones; simulated | 193 / 259 (192 / 440), on fast machines | 282 / 435 (264 / 355) | 195 / 241 (191 / 236) | +16 to 28% |

A stored bid stands in for all lower ones, so one region that keeps storing is enough while values rise. The second and third most central regions lose least by the centre's death, so they do it.
Their spares go to each other, and add nothing to us-east's load. A best bid from elsewhere that nothing tops still waits for the death to be noticed.

Even that seemed to cost small machines 80 ms on `osprey`, in every slot, to save 180 in a rare one. **So the last row was kept, but a region whose bids queue sends no spare.**
The limit is a mean delay of 9 ms, and 25 more for each MB. That lies between [small and fast machines](measured-window.md#the-design). A flat 24 ms left spares on for `kestrel` on 20 small machines, where they cost 15 to 25 ms.

At first a slow disk's delays counted as queueing even for bids of 10 KB, so random faults turned spares off just when they were needed. A bid now counts for at most 200 ms a MB.

A region that was raced for its slow disk also counted as the spare, so a second fault made bids wait, and [a slot went unsold](selling.md). Small bids now go to four prompt regions.
With one near disk slow and us-east just killed, a simulated bid from eu-west is saved in 212 ms, where it took 397. A healthy network sends no more.

A stripe goes to the farthest region first, which at first was the spare. It now goes there last.

## As built

Simulated, on a later commit. This form has not been timed on 40 running relays.

| | Regions die, fast | `osprey`, fast | `osprey-full`, fast | `kestrel`, fast | `osprey`, small |
|---|---|---|---|---|---|
| No spare | 192 / 440, from above | 181 / 225 | 220 / 303 | 152 / 187 | 269 / 437 |
| With it | 194 / 286 | 183 / 239 | 221 / 306 | 153 / 176 | 273 / 423 |
| Bytes between regions | +20% | +20% | +14% | +45% | +3% |

The last column's 437 was 355 a few commits earlier, and I have not traced why. So the 80 ms above may be noise.

On five running relays, `osprey-outages` at 100 bids a second went from 199 / 540 to 191 / 273, in one run each. The builds differ by more than the spare.

**Unexplained.** That second run refused 6 of 211 headers, beginning in the slot where us-east was killed. So did the run that took 649 ms above, with the measured window and no spare: 16 of 774.
Both broke the limit of 1%. Five more such kills on each build refused none. The reasons were not kept, and no test shows it.

## Copying a bid once

Half of the big builders' bids in `osprey` go to three regions at once. No entry relay can hear of another's upload before its own has ended, so builders would have to say where else a bid went.
Before changing their protocol I gave the simulator that knowledge for free: such a bid was offered only at its best-placed region, and the other entries cost nothing.

| Simulated | As it is | Copied once | MB between regions a slot |
|---|---|---|---|
| `osprey`, fast machines | 181 / 227 | 180 / 229 | 290 to 261 |
| `osprey`, small machines | 275 / 364 | 278 / 429 | 210 to 180 |
| `osprey-full`, small machines | 444 / 683 | 452 / 948 | 456 to 383 |

**It was not built.** In a burst each region sends what its window allows, so a region that is spared one bid sends a lower one in its place. Only quiet bids are really copied three times.
And a bid with three entries leaves from whichever has room first, which one entry cannot match.

Each entry could instead store the bid in its own region alone, which would take 90 ms of links where it takes 110 to 130. But all three schedulers must then pick the same bid,
out of a new best every 7 ms, with no time to confer. I did not try that.
