# The same winner

## The problem

Relays learn of a bid up to 55 ms apart, and in the burst the best bid changes more often than that. With a plain
max-register, 40 relays asked at one moment agreed in 3 of 48 rounds.

## Who stamps the reveal time

The first plan had the entry relay predict, at launch, when its receipts will be everywhere. That prediction covers
the payload's transfer, two more hops, several disks and any retry. Tracing later showed that those take from 20 to
170 ms. A margin wide enough for the slow launches would be paid by all of them.

Instead each **receipt** is stamped, when it is issued, with the time by which it will have reached the farthest region,
plus 15 ms. A bid is revealed when a majority's stamps have passed. By then every relay has those receipts, so all work out
the same time. Only a small packet's flight has to be predicted, and a relay needs only its own round trips, not the matrix.
Payload size, disks and retries delay the stamp by just what they took.

The cost is on paper: the third-earliest of (link to the holder + the holder's farthest link) is not always the floor.

| Entry region | us-east | us-west | eu-west | eu-north | tokyo |
|---|---|---|---|---|---|
| Floor, ms | 97.5 | 107.5 | 110 | 110 | 150 |
| Stamped receipts, without the margin | 122.5 | 140 | 110 | 130 | 150 |

The worst case is unchanged. There is a side benefit: only the nearest three regions are ever on the critical path.

## Options, measured

Commit 8c752ae and its [patches](../experiments/protocol-variants). `kestrel` on 40 separate 2-core machines, one run of
four slots each, with the same seed. Agreement is over 48 rounds with one date, and 16 of each other kind.

| | One date | 1 ms apart | 5 ms apart | No date | Everywhere p50 / p99, ms | Value served |
|---|---|---|---|---|---|---|
| Serve the freshest | 6% | 13% | 6% | 6% | 174 / 269 | 100% |
| **Reveal times, 15 ms margin** | 100% | 100% | 81% | 56% | 196 / 269 | 100% |
| 7 ms margin | 96% | 88% | 69% | 38% | 189 / 302 | 100% |
| 15 ms margin and a 20 ms tick | 100% | 100% | 88% | 44% | 207 / 286 | 100% |

Agreement costs 22 ms at the median. The p99 is set by each slot's first bids, and differs between runs by more than these
options do. The tick costs 11 ms more, and 16 rounds cannot show that it buys anything. I had expected it to be needed.
Pacing already does its job: with a turn every 40 ms the winner changes less often, and rounds with no date agreed 81% of the time.

## Clocks

A relay whose clock is 5 ms out would stamp and reveal 5 ms out. So stamps use network time, the median of the voters'
clocks as sampled by pulls, unless the local clock is within 3 ms of it. The simulator then found
[four faults](faults-found.md) in that median. None could hide a saved bid: an entry's deadline is on the monotonic clock.
