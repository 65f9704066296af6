# Simulating a bid once

**Problem.** A bid that enters three regions at once is [copied](spare-region.md#copying-a-bid-once) and simulated in each. And a simulator of 90 ms [adds more](scarce-simulation.md) than the 45 ms that it may at p99.
Times are in ms. [The variants](../experiments/simulation/README.md) are kept as a patch.

## One run for the network

On 40 running relays under `osprey`, 25 to 28% of runs were of a bid that had already begun elsewhere (four runs, such as 118 of 456).
Half of those began within 12 ms of the first. Only 10 to 12 began over 33 ms later, which news needs on every link but one. On a busy host a third did.

| Modelled `osprey`, seeds 1 to 3 | Runs | Repeats | Bid to everywhere, p99 | The same if a simulator carries one block |
|---|---|---|---|---|
| **Each region runs it** | 594, 589, 627 | 144, 149, 157 | 275, 273, 270 | 299, 310, 307 |
| A bid joins no line if news of its run has come | 595, 593, 601 | 150, 150, 144 | 277, 289, 270 | 299, 303, 309 |
| Its best-placed entry runs it, and the others only if that is late | 457, 467, 488 | 19, 12, 12 | 306, 302, 301 | 324, 348, 425 |

**Each region still runs it.** News comes too late to save anything. The last rule saves 22% of the runs and costs 30 ms, though the model was told for free where else a bid went.
We had guessed that it would win once simulators are scarce. It loses there too. A bid with three entries otherwise takes whichever window and line has room first.

## Uploads that were about to be outbid

With no simulator, a bid is valid as soon as it has left, and parks all lower ones. With one, the scheduler granted the next best for 90 ms more. That bid crossed the world, waited in line, and was outbid unrun.
**A bid now waits for the verdict on a better one of its region,** for no longer than it could already wait for its upload. If that one fails it goes at once, and if its relay dies, after about 200 ms.

| `osprey`, a simulator of 90 ms | Uploads never run, on 40 relays | Their p50, p99 at seed 3 | Modelled uploads a slot | Modelled p99 |
|---|---|---|---|---|
| No simulator | | 210, 289 and 207, 276 | 163 | 235, 239, 234 |
| Before | 84 of 457 (a busy host) | 246, 383 and 286, 448 (that host) | 188 | 275, 273, 270 |
| After | 9 of 465 | 244, 334 | 162 | 271, 268, 272 |
| After, with 60 unproven bids and four at once | 8 of 465 | 249, 358 | | |

The waste is gone, but the gain in time is within the runs' spread. **The target is missed:** running relays lose 45 to 82 ms at p99, and 34 to 42 at the median, where the links alone explain 33.
At p99 a bid waits 78 ms for its grant (72 with no simulator), and 28 in line. The line is longest in the first slot, while it learns what the simulator carries. The rest is not explained.

| Before that change, three slots of 6 s: p50, p99 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No simulator | 241, 371 | 211, 301 | 210, 289 |
| 90 ms | 252, 342 | 247, 363 | 246, 383 |
| With collateral | 218, 341 | 217, 305 | 224, 358 and 221, 337 |

Collateral may add 10 ms, and is not shown to. Slots of 6 s are unfair to it: a relay pledges nothing until the slot before is sold or 6 s old, so the first slot's bids get no help.
Runs with slots of 12 s met a host that withheld a quarter of their CPU or more. They gave 364, 712 and 478 at p99, and [have been repeated](collateral-speed.md).

## Sixty rising bids a second

In four slots of `executed-burst`, before that change, a block alone took 99 ms. The bids that passed were valid after 134 at the median and 195 at p99, and the slots' winners after 127 to 160.
But that leaves out the best bids that were overtaken unrun. Counting them, bid-to-everywhere was 321 at p99, of which about 65 follow the verdict. So they wait about two and a half simulations, and not two.
On the starved host a block took 237, and a best bid or a better one was valid after 1,269 at p99.

| Modelled, 40 slots, blocks of 100 ms: bid to everywhere, p50 and p99 | It carries one | Two | Three |
|---|---|---|---|
| Before | 301, 459 | 228, 331 | 210, 272 |
| **A bid waits for a better one's verdict** | 280, 466 | 224, 292 | 206, 265 |
| And the last place stays free until the oldest block is half done | 277, 374 | 223, 299 | 207, 264 |
| And a builder may have 12 unproven bids, not 6 | 240, 440 | 211, 296 | 201, 264 |
| And both | 237, 341 | 212, 290 | 201, 259 |

Both further changes help a small simulator, and neither was taken. The first has no sound timing on running relays. The second doubles how long a faulty builder can hold the window,
and on 32 cores a limit of 60 made the winners no sooner (155 to 213). Not counting a bid that the builder's own later one has beaten may give that gain without the cost.

## Slow simulators

A bid that is passed over went first after three blocks' time. Once a block takes 667 ms, that is after it has been refused. It now goes first after 1 s at most.
Floods with a simulator of 700 ms also showed lone senders starting 11 blocks where four fit. That is left, since the same rule keeps blocks that hang from shutting them out.
