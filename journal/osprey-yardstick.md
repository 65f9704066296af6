# A yardstick for large blocks

## The problem

Speed work on Gloas needed measurements that the lab could not make.

- One machine could play `osprey-full` only at a quarter of its burst, because the load could not forge the bids in time.
- Every replaced transaction was new. That is the hard case, but it cannot show what a delta gains with real builders.
- The simulator had no access lists, which are half of a bid's new bytes, and it overpriced packets inside a region.
- The roofline let every bid have the hardware to itself.

## Forging

A profile of the load put its time in the transactions' trie, and in sorting and encoding the access list. Each leaf of the trie is now hashed once,
the list is sorted by radix, and its RLP is written in place. The bytes are the same as before. A full bid takes 8 to 9 ms on a busy core.

## The pool

A builder knows three blocks' worth of transactions, of which 70% are public, and learns of 300 a second. A bid replaces 2 to 10% and moves 2% of the rest.
New ones go to random places, so they shift the indices in the access list as real ones do. Traffic with no pool draws the same random numbers as before.

## The simulator's costs

A packet between regions costs each end 44 µs, and one inside a region 22, since the kernel joins those. Checks now hold up packets, because a small machine's tunnel takes its second core.
Bid to everywhere in ms, over four slots:

| Workload | Simulated p50 / p90 / p99 | On 40 machines, p50 / p99 |
|---|---|---|
| `kestrel` | 182 / 204 / 226 | 186 to 198 / 234 to 269 |
| `kestrel-worst` | 353 / 440 / 502 | 318 / 430 |
| `osprey` | 280 / 341 / 400 | 261 / 401 |
| `osprey-full` | 444 / 614 / 760 | 421 / 808 |
| `osprey-pool` | 224 / 263 / 309 | |
| `osprey-full-pool` | 380 / 475 / 544 | |

The costs were fitted to the two Osprey rows, so only the `kestrel` rows test them. `kestrel-worst` was 478 / 572 / 649 before.

## Timing the fifth release on these workloads

Its lab lacks the pool. `experiments/workloads/lab-for-694644c.patch` adds these changes to it, and the shaper's cheaper alarm. Give that devnet the unpatched program with `--relay`.
One 32-core machine then plays all of `osprey-full`, with bids at most 7 ms late at p99. In three runs of two slots the release had a p99 of 762, 406 and 373 ms. The first shared a busy host.
