# Cheaper gossip, and going round a cut

## The problem

On 2-core VMs a packet costs tens of microseconds, and an idle voter sent 484 messages a second and woke 210 times to do it.
It polled one neighbour every 5 ms, mostly so that a lost receipt was made good in time.

## Options

`go test ./internal/lab/sim -run IdleGossip -v`, 40 idle relays. Staleness is in ms.

| | Messages a second | Staleness p50 / most | Most, two regions down |
|---|---|---|---|
| One poll every 5 ms | 484 | 134 / 249 | 281 |
| One poll every 25 ms | 135 | 226 / 340 | 363 |
| Three polls at once every 70 ms ("Gossip at a quarter of the rate") | 132 | 196 / 323 | 351 |
| **The same, with held replies and rounds paced by distance** | 151 | 158 / 275 | 286 |

Polling a majority at once costs the same packets as spacing the polls, makes the region's freshness new, and wakes the voter a third as often.
A lost receipt is now repaired by a push to the next voter of the region.

**I took 400 ms for the budget, and it is 290.** The third row kept P2 and refused nothing, and I landed it. Then two seeds in 3,000 broke P5 on a
healthy network. A stored bid is served at its deadline whatever its time of becoming visible, the deadline is 395 ms after the relay's
freshness, and that time can be 105 ms away. So a relay staler than 290 ms serves early.

The largest avoidable part was the age of the far region's own poll, up to a whole round. Polling on each far pull would have cost about
190 messages. Instead a voter holds a far pull until its next poll, and says how long it held it. The asker counts 98% of that time,
which is safe for clocks within 1%. Followers went back to polling every 30 ms, so a voter with eight of them still sends 413.

On 40 idle relay processes on one busy machine, in two alternating runs of 12 s, a voter sent 502 and 498 packets a second before, and
224 and 225 after. About 40 of those are repair's and the records'. CPU for each relay fell from 774 and 785 ms a slot to 381 and 356.
The price is that a dead neighbour is noticed in up to 280 ms when calm, where it took 125.

## Going round a cut

Each kind of message used to find a detour by chance, on a retry. Now pulls tell a voter which regions it has no link to, replies say
which regions have one, and `host` sends everything that way. Round trips count the detour, so a receipt's stamp stays true.

| Devnet scenario | Before | After |
|---|---|---|
| `bridge` | No bid saved | 7 of 7, everywhere in about 195 ms |
| `partial-cut` | 43% of rounds agreed | 99.2% of 528, with [proof](agreement-by-proof.md) |
| `one-lan-link` | No bid saved | Saved, everywhere in about 280 ms at the median |

Two things went wrong on the way. Replies to pulls took the detour too, so neither end ever learned that a link had healed. The
simulator's checks passed that, and only the devnet's latencies showed it. And in `one-lan-link` a region's freshness came from a poll that crossed
an ocean four times, so relays agreed in a third to five sixths of a slot's rounds. Any relay now counts replies from most of a region's voters as freshness for it.
