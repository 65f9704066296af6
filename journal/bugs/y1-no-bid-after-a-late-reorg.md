# Y1: "no bid" just after a reorg (open)

**Found by** a reader (a model), in the [count of sales](../selling.md#a-second-count). Late reorgs left 13 of 2,900 slots unsold.

**Cause.** The first bid on a new parent needs 110 to 150 ms on the links alone. A request dated before then truly has no winner.

**Test.** `TestAProposerGetsABidThatCameJustAfterALateReorg` is expected to fail.

**Failed attempt.** A date with no winner took that of 100 ms later, which is still a function of the words. The test above then got its bid, and no round split. But every true "no bid" waited too.
In the simulator a healthy network's p99 wait rose from about 73 ms to 165 and 170. With two regions of five cut off as an auction's first bids came, it rose from 165 to 264, and 1,190 of 7,500 requests took over 200 ms. It was not kept.

**Second failed attempt.** For 250 ms after a slot's second auction opened, voters echoed "awaited" in place of nothing. A date with that winner moved on 10 ms at a time, which is still a function of the words, so only those dates waited.
The test above got its bid, the simulator's other tests passed, and no round split.

| Requests | No bid, before and after | Over 200 ms, before and after |
|---|---|---|
| Simulated: 12,500 in the 500 ms after a reorg | 4,980, 1,040 | 0, 295 |
| Running relays: about 5,900 of all kinds in `reorgs`, seeds 2 and 3, with 40 rounds in each burst | 757, 562 | 0, 41 |

On running relays 38 of the 41 slow answers were still "no bid", since a new parent's first bids took 170 to 310 ms to be answered there. The proposer that asked 10 ms after a reorg got none in either run.
A wait that is long enough takes most of a Gloas proposer's 500 ms, and one that keeps to 200 ms gains little. By those rates, `TestReorgs` would have broken the rule of 99% in a few runs of a hundred. It was not kept.

A stream or `headerDelay` already gets the later bid.

The [changes to headers after a loss](../headers-after-a-loss.md) do not touch this, and nothing further was tried with them. Its test still fails.
