# Dates waited for a late second opinion (fixed)

**Found by** a tester (a model), on ten running relays with no fault. Staked bids came at 150 a second, to simulators that take 250 ms and have room for four. On one seed, 4 to 7% of headers were late or refused. v0.6.1, which signs on one opinion, passed.

**Cause.** Since [J4](j4-slow-second-opinion.md), a bid of stake is stored only once a second region has passed it. But voters still echoed it as soon as it had receipts. It then won the 150 ms of dates until it lapsed, and requests for those waited for its second run. In the run that was read, the bid was sent 185 ms before the slot and acknowledged 504 ms into it.

**Fix.** A bid that lacks its second opinion is not backed, as a pledge is not. A word waits up to 60 ms for it, and then passes it by.

Each figure is one run of [`slow-simulators`](../../experiments/scenarios/slow-simulators.toml), on four shared cores. Times are for headers in the burst, in ms.

| Simulators | Seed | Before: p90 / p99 | Late or refused | After: p90 / p99 | P5 after |
|---|---|---|---|---|---|
| 250 ms, room for 4 | 5 | 19 / 278 | 15 of 262 | 94 / 136 | Held |
| | 5 | 137 / 277 | 11 of 260 | 102 / 143 | Held |
| | 5 | 139 / 279 | 13 of 263 | 100 / 142 | Held |
| | 6 | 31 / 69 | Under 1% | 102 / 155 | Held |
| | 7 | 10 / 73 | Under 1% | 20 / 155 | Held |
| 50 ms, room for 64 | 5 | 13 / 22 | Under 1% | 30 / 53 | Held |
| | 6 | 13 / 22 | Under 1% | 34 / 58 | Held |

**It has a cost.** With healthy simulators the second opinion comes a little after the receipts, so words leave later, and the slowest requests wait about 35 ms more. With slow ones they wait 85 ms more on the seeds that passed before. A best bid reaches every relay as soon as before (198 and 191 ms, against 195 and 193). Bids that take no stake are not affected. Dating staked bids later would move that wait from proposers to bids, and was not tried.

**Left.** Such simulators still refuse some best bids as `overloaded` or `past_slot`, which fails P1's rule of timely bids, before and after. Three of those five runs failed it on each build. The tester's run of seed 7 passed on v0.6.1, whose simulators run no second opinions.

A pair of runs that shared the four cores is void, since its links were 25 to 33 ms late. In it the old build passed, and the new one took 1.05 s over one delivery. No relay logged anything for 0.87 s of that, and it was not traced.

**Test.** `TestNoDateWaitsForALateSecondOpinion`, and a mutant.
