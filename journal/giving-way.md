# Should regions take turns, or give way?

## The problem

Each region paces its own bids, and all share the same holders. A trace of a simulated burst showed two kinds of waste. A third to a half of the stored bids were never served,
as a better one from a better-placed region was visible first. The links take 110 ms from eu-west, 122 from us-east, 130 from eu-north, 140 from us-west and 150 from Tokyo.
And grants clumped, since one stored bid frees every region's window at once: five left within 80 ms, and then one in 280.

## Options

Bid to everywhere in ms, for `osprey` on 40 relays on one 32-core machine. Each run has three slots of 6 s on a new seed. The letters are the switches in [the patches](../experiments/protocol-variants).

| Option | p50 | p99 | MB between regions a slot |
|---|---|---|---|
| **As it is** | 228, 207, 200 | 339, 278, 275 | 442 to 516 |
| No spare region (`KN=1`) | 201, 201, 200 | 280, 279, 263 | 428 to 448 |
| The same, with turns in a fixed round of 100 ms (`KC=100 KG=1`) | 209, 204, 203 | 266, 247, 258 | 451 to 462 |
| No spare, and twice the grants for each 10 ms less of links (`KC=100 KS=2`) | 197, 196, 197 | 271, 247, 258 | 416 to 447 |
| The same with a spare | 202, 203, 198 | 278, 280, 266 | 456 to 483 |
| The same with no spare, and a third fewer grants (`KC=150`) | 188, 188, 190 | 275, 245, 245 | 352 to 365 |
| Turns whose round follows the window, and giving way (`KR=.75 KS=1`) | 206, 203, 210 | 252, 278, 283 | 450 to 493 |
| As it is, with no garbage collection in a burst | 225, 204, 204 | 396, 274, 265 | 428 to 496 |
| Turns and giving way, with none | 207, 198, 206 | 270, 257, 282 | 489 to 492 |
| Giving way freely, with none (`KS=3`) | 189, 190, 192 | 288, 250, 264 | 417 to 436 |

To give way, a scheduler extrapolates the values that better-placed regions have sent, and holds a bid that they should beat. Fixed shares have no such test, so a
builder in Tokyo who is far ahead of the rest would wait up to 850 ms. They only show what could be gained.

## Why none was kept

- Giving way gains about 15 ms at the median, and no more at p99. It leaves nearly all of a burst to eu-west, so builders elsewhere would seldom be served in one.
- In the simulator it took a region's death from 260 to 316 ms. On [small machines](forty-machines.md) its one run was the worst of six.
- Turns gained 15 ms only with a round that I had picked for this machine and traffic.

## Wrong guesses

- **The collector.** A relay's cycles take 50 to 130 ms of CPU, about one falls in each burst, and a bid waits for all of twelve holders. But turning it off changed nothing.
- **Queues.** With only eu-west sending, a stored bid still took 65 ms more than its links, against 70 with all five. [Most of that is one bid's own path](forty-machines.md#where-the-time-goes), so that is where to work.
- **Hashing during the upload.** The checks take 7 ms after the last byte, and over half of that can be done earlier. But the upload then takes longer, as it needs the same two cores.
  Four runs each gave a p99 of 253 to 280 with it, and 269 to 314 without, at the same median. It was not kept.

## Not built

A stamp allows for its issuer's longest link. With a stamp for each listener and copies in all five regions, the links would take 98 ms from us-east, 108 from us-west and 110 from eu-north, and the same as now from the others.
But a relay would then need all five receipts to work out the moment, and the last comes after it.
