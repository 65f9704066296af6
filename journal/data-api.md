# The data API

## The problem

Any relay must give the same answer, but no relay has every bid: each is on some voters in a majority of regions. The
store is keyed by slot, while the API also filters by block hash, block number and builder. And only the relays that
took part in a delivery know that it happened.

## Options

Only the last was built. The others were set aside by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Answer from the relay's own disk | A follower has no bids, and a voter only its share |
| Copy every bid's row to every relay | Adds steady traffic for rows that few will read, and needs its own proof of being complete |
| Ask one voter in each of a majority of regions | Not every voter of a region holds a given bid |
| **Ask every voter, merge, and refuse unless the silent ones cannot be all of a bid's holders** | |

Each voter indexes its own store once a slot, and sweeps older slots for what repair has brought. Delivered blocks are
one row a slot, so every relay keeps them all. A query carries a digest of the asker's own rows, so a voter that has the
same sends nothing. The same call refills a wiped relay.

## Cost

`tollgate devnet --slots 8 --seed 7 --set network.relays_per_region=3 --set chain.reorg_rate=0`: 15 voters with one
core each, 4 s slots. In the flood, four clients at each relay asked for delivered blocks and a
slot's bids from slot 2 on, pausing 50 ms after a refusal.
Two runs of each, on a shared 32-core machine whose load average was 80 to 130.

| | No queries | Flood |
|---|---|---|
| Queries answered; refused with 429 | | 4,748 and 4,769; 6,139 and 6,322 |
| Query p50, p99 | | 0.19 s, 1.5 s |
| Bid to everywhere p50 | 165 and 165 ms | 168 and 166 ms |
| Bid to everywhere p99 | 231 and 216 ms | 261 and 256 ms |
| getHeader in the burst p99 | 18 and 13 ms | 15 and 19 ms |
| CPU a slot at each voter | 224 and 239 ms | 543 and 492 ms |
| Violations | 0 | 0 |

The aim was no effect on the auction, and that was missed: a flood at every relay's full budget adds about 35 ms to the
p99 of a bid. Queries pause only around the slot's start, and this scenario also bids outside that pause. Which bids
were slowed was not examined. The query p99 is the pause itself. Nothing was measured at 40 relays.

## Known gap

A voter that has just been wiped answers with no rows, and counts as heard. If a bid's other holders are all out of
reach at the same time, the answer lacks that bid and is not refused.
