# Two sources for each follower

## The problem

Bid-to-everywhere waits for the last of 1,000 relays, and each follower hung from one voter or follower. [Y6](bugs/y6-stalled-followers.md) had looked only at headers, against a limit of 200 ms.
In the simulator, a stall of 350 ms in one voter or inner follower made others show bids 116 to 124 ms late, and answer 123 to 174 ms late. A voter also answered eight followers' polls, 33 times a second each.

## The design

`core/gossip/follow.go` and `feed.go` have the rules. In the same story bids are now under 2 ms late. A header may be 20 ms late, since a second hub is asked only once the first is slow.

| Option | Result |
|---|---|
| A source feeds whenever it has just become fresher, and most of a round has passed | Staleness added up over the levels: 316 ms at p99.9 on 400 relays, where 290 is allowed |
| **It feeds sooner once its followers would be 230 ms stale** | Within 290. With clocks 65 ms out, followers still refused old dates in 5 of 100 runs, where they had in none |
| **And every 30 ms while bids rise** | None of 100 |
| Both sources feed, and both are asked for proof | Worse than one source on a full machine: p99 of 847, 687 and 652 ms against 496, 600 and 595 |
| **One feeds, and the other is polled** | Chosen. See below |
| Take the time from either source | A correction came too late in 10 of 30 runs of a story. From the feeder alone, and applied at once, in none of 40 |
| Leave claims to the feeds | Some followers waited over 100 ms, and sought the payload themselves. Claims are now pushed |

A feed names the steps that were pushed, and makes no follower fresher that lacks one. A source keeps one pull for each follower, so after a stall it answers each once.

## Figures

`simulate kestrel --scenario osprey --fast --slots 2`, one run each. The later build also has other changes.

| | 40 relays, p50 / p99 | 1,000 relays | A voter's messages a second in the burst, at 40 and 1,000 | A follower's, at 1,000 |
|---|---|---|---|---|
| Before | 157 / 197 | 159 / 211 | 1,375; 1,922 | 97 |
| After | 155 / 196 | 157 / 200 | 1,393; 1,616 | 181 |

`experiments/scenarios/many-relays-stall.toml` has 400 running relays on 32 cores, which they fill in the burst: the links ran 50 ms late. Three alternated runs, on seed 7301:

| | p99, ms | Headers refused, of 1,736 | Runs that broke P5's 200 ms | A voter's CPU a slot, ms | A follower's |
|---|---|---|---|---|---|
| 4fe34036 | 520, 410, 395 | 19, 0, 0 | 1 | 1,790 to 1,889 | 413 to 431 |
| 5df79282 | 477, 482, 432 | 1, 12, 1 | 3 | 1,428 to 1,478 | 434 to 450 |

**So on a full machine the second path is no gain, and may be a loss.** It takes a fifth off the voters, and puts 5% on the followers, which are most of that machine's work.
300 relays with lighter traffic and no link delays kept every promise, through a cold start and the restart of a tenth of the followers.

## The question for separate machines

Is `osprey`'s p99 on 1,000 relays within 20% of that on 40, with 99.9% of headers answered in 200 ms, in the first slot after a cold start and while a tenth of the followers restart?
One machine is full at 400 relays under a far lighter load. The smallest cluster has 2 cores for each of 35 voters, a core for every three followers, and 15 machines for the load: 490 cores.

**Not on these hosts.** Each run is three slots, and each pair shared its machines. Other tenants took 51 to 82% of the CPU of the worst machine in a run, and builders' machines were over 90% busy.

| Build and seed | 1,000 relays, p50 / p99 | Middle relay | 40 relays | Middle relay | Headers in 200 ms: 1,000; 40 |
|---|---|---|---|---|---|
| f17dd889, 7311 | 227 / 451 | 201 / 402 | 241 / 510 | 222 / 454 | 97.5%, which broke P5; 99.6% |
| 6c4ee778, 7312 | 378 / 832 | 306 / 695 | 280 / 612 | 239 / 601 | 99.7%; 98.9%, which broke P5 |
| 6c4ee778, 7313, with restarts at 1,000 | 311 / 963 | 230 / 711 | 303 / 718 | 229 / 698 | 99.4%; 99.6% |

The middle relay's p99 is within 16% in each pair, so most of the excess is the last of 75 machines against the last of 40. A voter took 3.8 to 3.9 s of CPU a slot, against 3.0 to 3.2.
The first build missed 65 headers in its cold slot, and the later one 0 and 4, after followers' questions to strangers were rationed. Some follower still had about 860 sessions. The report gives only the most, so how many did is not known.

## What still grows with the roster

- Until its network is founded, every relay asked a random follower of each region for its roster, 20 questions a second in all. That is the likely reason why followers had sessions with nearly all others. Now twelve followers of a region do, for each region. It has not been run on real relays.
- A relay that records a sale asks every follower what it served, unless the row is clear by its second round.
- Each follower compares each table with a voter every second, and every voter keeps a session with every follower.
- Before this change a follower woke about 280 times a second, mostly for timers. It now uses 13 to 17 ms of CPU a second under light traffic, and a hub 25.
