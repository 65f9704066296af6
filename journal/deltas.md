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

The last row's times include hashing the list, and the others' do not. `kestrel` and `mixed` have no lists, so no coder touches them.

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

## When it gains nothing

A list's first 16 KiB is a fair sample of it. If under a quarter of those keys are known, the list goes as before, with cut-through forwarding.
Its pieces become sources, and are indexed after the upload. So `osprey`'s burst pays for a sample and one copy on a bid's path.

## Rivals

Builders share 70% of a pool, so one memory for all of them would save more. It would also let a builder test for an account in a rival's list, by timing its own bid. It was not built.
A relay's coder belongs to one builder and address, and learns only from lists that match a signed block hash.
