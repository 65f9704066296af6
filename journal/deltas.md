# Sending and storing what changed

## The problem

Each stored bid of `osprey` moves about 930 KB, and half of that is its access list, which no two bids [shared](access-lists.md).
With a finite pool nearly all of it is the list, since relays soon have the transactions.

## The last list is a poor base

In a burst a busy builder sends a hundred bids between two that are stored. With a pool of three blocks, those two then share a third of their transactions, in no common order.
So a coder has to remember the whole slot. [The experiment](../experiments/list-delta) codes the busiest builder's lists, one each 100 ms.
Each cell has the share of the list that travels before the burst / in it, and the ms to encode / decode in it, on a busy core:

| Coder | `osprey` | `osprey-full` | `osprey-pool` | `osprey-full-pool` |
|---|---|---|---|---|
| Merge diff with the last list | 16 / 86%, 3.2 / 1.9 | 15 / 86%, 7.6 / 4.8 | 15 / 61%, 2.9 / 1.7 | 15 / 60%, 7.1 / 4.3 |
| A zstd stream with an 8 MiB window | 25 / 96%, 3.8 / 0.3 | 36 / 96%, 8.4 / 0.5 | 24 / 70%, 3.5 / 0.5 | 37 / 89%, 4.8 / 0.5 |
| The same at its better level | 22 / 95%, 31 / 0.6 | 20 / 95%, 51 / 0.7 | 17 / 31%, 12 / 0.9 | 18 / 34%, 20 / 1.3 |
| **By keys** | 33 / 100%, plain | 31 / 100%, plain | 27 / 33%, 2.7 / 1.0 | 26 / 29%, 5.6 / 2.3 |

The last row's times include hashing the list, and the others' do not. `kestrel` and `mixed` have no lists, so none of these coders touches them.

The coder by keys looks up each address and storage key in an index, and compares what follows token by token. Indices and values that differ go in the steps.
Only new accounts and slots are added to what it remembers, so that grows with the pool and not with the number of bids.
It loses to the merge diff before the burst, where bytes matter least, and wins in it. It also needs no library, which keeps the builder's client at two dependencies.

## No chain

Both other coders need every earlier delta decoded first. That would have needed rules for a base's durability, for retention and repair, and for a bound on the chain.

Here a delta copies only from plain pieces, its sources, and lists them among its own pieces. So the courier sends a holder those that it lacks, a pack has them all before its sync,
and a repair or an archive copies them, with no new rule. The record format did not change. `Payload.Root` expands a delta as it hashes, so each check of a root still
shows that the pieces make the bid's payload. That takes 0.7 ms for a 450 KB list, and a holder pays it in the store, before it vouches for the bid.
At first the courier checked it too, under its lock, which was 4% of a relay's CPU. It now checks only the names. A bid's ID does not depend on its form.

The cost is that sources can come to eight lists. A lone relay that lacks most of them, such as one with a signed block, is therefore sent the plain payload.
A voter that joins a builder's holders in the middle of a slot gets all its sources once, which is up to 5 MiB more than it would have.

## When it gains nothing

A list's first 16 KiB is a fair sample of it. If under a quarter of those keys are known, the list goes as before, with cut-through forwarding.
Its pieces become sources, and are indexed after the upload. So `osprey`'s burst pays for a sample and one copy on a bid's path.

## Rivals

Builders share 70% of a pool, so one memory for all of them would save more. It would also let a builder test for an account in a rival's list, by timing its own bid. It was not built.
A relay's coder belongs to one builder and address, and learns only from lists that match a signed block hash.

## Transactions ahead

A builder may send its pool ahead. The entry relay checks those transactions at once, and the builder's uploads skip them.
Copying every builder's pool to the holders would take about 90 MB a slot for the small builders alone, who use a fifth of that.
So each valid bid earns its builder 128 KiB of copying. It is charged for a transaction whether or not a rival has sent the same.

In the simulator, the mean for a slot's first 300 ms fell from 232 to 191 ms. The burst did not change, since a busy builder's pool has been sent by then.
With no pool nothing is sent ahead: one builder's new transactions come to 30 MB a second.

## Names

An upload named each skipped piece in 36 bytes, and now does in 16, which needs no state. Numbers would take 2, but both ends would have to agree on them after an upload that was cut short.
Coding names as runs of the last list's gains little in a burst: 66% remain when 60% of the transactions are replaced, even with the rest in order.

Manifests are only 15 of the 220 MB of payload between regions in the simulated `osprey-pool`. What a name costs is work, and mostly when its piece is new.
From one relay's table to another's, a 960 KB bid took 7.1 ms with 1,000 new transactions, and 2.6 with the same bytes in 31 pieces. Its write took 2.7 and 1.9.

So a delta can also cut whole transactions from its sources. That costs the builder 0.9 ms and each holder 0.5. But relays keep a public transaction once for all builders
only if it is a piece. So the client bundles only after it has had three blocks' worth in a slot, and only when half of a block is still new. A pool's names still go as a key each.

## On running relays

Forty relays on one 32-core machine, timed alternately on new seeds. Each pair of rows differs by one change. A star marks a run that shared a busy host.

| Workload | Change | Everywhere p50, ms | p99, ms | Between regions, MB a slot |
|---|---|---|---|---|
| `osprey-pool`, one slot | Before | 264\*, 193\*, 188 | 372\*, 265\*, 260 | 612, 650, 653 |
| | Lists as deltas | 217\*, 191, 202\* | 289\*, 244, 290\* | 424, 421, 438 |
| `osprey`, one slot | Before | 244\*, 208\*, 209 | 419\*, 295\*, 289 | 758, 749, 726 |
| | Lists as deltas | 211\*, 202, 218\* | 266\*, 293, 302\* | 525, 546, 546 |
| `osprey-full-pool`, two slots | Before | 334\*, 244, 235 | 571\*, 368, 364 | 806, 797, 809 |
| | Transactions ahead, and half names | 254\*, 240, 244 | 427\*, 362, 421 | 839, 806, 845 |
| `osprey`, one slot | Before | 255, 205, 200 | 354, 272, 266 | 621, 612, 614 |
| | Bundles | 193, 196, 196 | 266, 253, 260 | 597, 645, 583 |
| `kestrel`, one slot | Before | 155, 160, 156 | 179, 199, 191 | 278, 271, 276 |
| | Bundles | 159, 159, 154 | 194, 191, 189 | 298, 279, 266 |

Deltas save a third of the bytes, and no time that these runs can show, as this machine's links are fast. On the simulator's 40 small machines they take `osprey-pool` from 224 / 309 ms to 194 / 263.
Sending ahead makes a stored bid valid 3 to 7 ms sooner at the median, and does nothing for p99. Bundles gain about 10 ms here, and nothing clear in the simulator, which does not price an entry relay's work on each piece.

## What stops the targets

They were 180 and 210 ms with a pool, and 150 MB a slot. The links alone take 151 ms at p99, and a stored bid is valid only after 20 ms, or 35 with full blocks.
A best bid that is not stored then waits for a better one. No coder changes those.

The simulator's 220 MB are 73 of steps, 66 of new parts of lists, 42 of transactions, 22 of blobs and 15 of manifests. Steps are nearly a quarter of a list, as every index and many values differ.
Running relays send about 200 MB more than that. Parity, messages and read-backs are part of it, and it has not been broken down.
