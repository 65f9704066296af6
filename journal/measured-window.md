# A window that follows measured delay

## The problem

[The fixed window](true-window.md) suited bids of 250 KB on small machines. With 1.9 MB it allowed one bid in flight, even on fast ones.
Four more throttles had grown beside it: one upload at a time, a hold on overtaken bids, a rest for late timers, and [a ration](bugs/s7-overload.md).
The rest made one noisy host [slow its whole region](bugs/r5-late-timers.md).

## The design

The scheduler times each receipt from when its bid had left whole, less the round trip. In a simulated burst the median is:

| Delay, ms | `kestrel` | `osprey` |
|---|---|---|
| Fast machines (`simulate kestrel --fast`) | 6 | 10 |
| Small machines | 23 | 49 |

Earlier trials wanted three times the window on cheap links, and half of it for large blocks on small machines. So the window is inversely proportional to the delay.
It does not probe for more, since a burst is over in six round trips. [The manual](../docs/dev/pacing.md) has the rules.

## What it gains

Bid to everywhere, p50 / p99 in ms. Simulated runs have three slots of one seed, with `traffic.steady_rate=20.0`. On small machines, near variants and commits give `osprey` a p99 of 355 to 437, so no gain is shown there.

| Simulated | `kestrel` | `osprey` | `osprey-full` | `osprey`, fast |
|---|---|---|---|---|
| Before | 188 / 228 | 283 / 369 | 479 / 770 | 184 / 239, before deltas |
| **As built** | 192 / 243 | 275 / 364 | 444 / 683 | 181 / 227 |
| One upload at a time | 191 / 237 | 268 / 389 | 400 / 657 | 179 / 231 |
| A bid on top waits half, not a quarter | 191 / 238 | 271 / 404 | 436 / 645 | |
| The delay counts up to 64 ms | 192 / 245 | 272 / 387 | 396 / 688 | |

On one 32-core machine, in one run of two slots each, `osprey-full` went from 269 / 439 to 244 / 355. `osprey` went from 263 / 406 to 201 / 285, but the host was busy, and more so in the first.

With 15 relays on four cores and 2,000 rising bids a second, two runs each refused 0 of 1,926 headers. Their medians were 367 and 433 ms, against 274 to 399 with the old rest.
The machine was busy, and the load ran 30 to 80 ms late. With either rule, one run had a best bid that never got everywhere. `private-blobs` was not run again.

**The roofline.** On simulated small machines, a burst's bid of `osprey` takes 220 to 290 ms from its own offer, of which the links are 110 to 150.
The rest is its 950 KB passing through three relays. A best bid then waits up to 115 ms for the next that is stored. Closer grants shorten that wait and lengthen the queues as much.
So no window that I tried comes near 290. Only fewer bytes or cheaper packets can.

## What failed

- **I expected the wait for a worse bid's upload to matter.** It was the window that held best bids back. Overlap gains 4 ms on fast machines, and nothing certain on small ones.
- **Twice the window** took small machines' `kestrel` to 329, and four times to 416. Quiet bids say that there is room, and all five regions use it as the burst starts.
  Even as built, that took 20 relays to 272, and to 232 once small bids counted for less. So a bid now shows room for only three of its size. The tables are from before this rule.
- **Regions take turns by the clock,** so that their grants are evenly spread. With a hand-picked period, `osprey` had 359 where the fixed window had 356, and on fast machines 216 where the measured one had 219.
- **Delay alone does not protect full cores.** With 15 relays on four cores and 2,000 rising bids a second, 111 and 227 of 2,400 headers were refused, where the rest refused 0 to 15.
  Receipts come too late. Multiplying the delay by the timers' lateness refused 2 to 30, and by its square 0.
- **A relay's own lateness cannot tell load from a noisy host.** It is 3 to 5 ms in that overload, and 8 for one starved relay, whose p99 the square took to 1,049. So voters now gossip whether their cores are full.
