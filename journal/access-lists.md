# Cutting a block access list

## The problem

With a 500 KB access list, Gloas took 315 ms at the median and 530 at p99 to get a bid everywhere. Fulu took 234 and 326 for as many bytes.
The list was one piece, new in every bid, and [the blame](gloas.md#access-lists) went to the bytes that it could not share.

## Honest lists first

The load's lists differed only in their last account, so any cut would have looked perfect. Under EIP-7928 four things change between a builder's bids:

- Accounts are sorted by address, so what a new transaction touches is spread over the whole list.
- Each change has its transaction's index, so an insertion alters every later transaction's entries.
- Values are those after the transaction. The coinbase has one for each, and all differ after the first new fee.
- A trade in a pool changes the outcome of every later trade there.

The load now models all four. Its rates come from the lists of 81 mainnet blocks (`nerolation/eth-bal-analysis`). On average a transaction there has
1.7 accounts that it alone changes, 0.7 that are only read, 3.1 writes and 4.8 reads, and 15% of transactions write a slot after another has.

I found no published pairs of one builder's bids. So the check is against those lists with a share of their transactions replaced by the
same four rules. Each cell is the share of the next list's size that must travel, with 16 bytes for each piece's name, on mainnet's lists / on the load's at 90 KB:

| Cut | 2% replaced | 6% | 10% | 30% | All |
|---|---|---|---|---|---|
| Runs of 16 KiB | 99 / 100 | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 |
| One piece, compressed with Snappy | 88 / 100 | 88 / 100 | 88 / 100 | 90 / 100 | 90 / 100 |
| Each account | 71 / 78 | 86 / 89 | 90 / 92 | 98 / 100 | 113 / 113 |
| Each account, with the indices in a piece apart | 34 / 35 | 45 / 47 | 50 / 53 | 68 / 71 | 115 / 115 |
| Eight accounts, indices apart | 60 / 69 | 87 / 91 | 94 / 97 | 102 / 102 | 103 / 103 |
| Each transaction's changes, without its index | 23 / 22 | 34 / 35 | 41 / 42 | 61 / 64 | 108 / 106 |

The load is about as hard as mainnet at that size. At 500 KB it is harder, since each of its 250 transactions then does five transactions' work and more of them
meet in a pool: the last row becomes 33, 56, 68, 89 and 105. Mainnet's lists average 137 KiB at 60 million gas, by the EIP's own analysis.

## Three cuts on running relays

Cutting by account needs 3,000 pieces for 500 KB, and shares less than cutting by transaction does with 740. So the latter was built
into the client and the relay. Forty relays ran on an otherwise idle 32-core machine, with 500 Mbit/s interfaces, three slots a run and a new seed for each.
[The experiment](../experiments/access-lists) has the command.

| Payload, besides nine blobs | Bid to everywhere p50, ms | p99, ms | Between regions, MB a slot | A voter's CPU a slot, ms |
|---|---|---|---|---|
| Fulu, 750 KB of transactions | 271, 232, 214 | 390, 345, 285 | 234, 228, 232 | 1,518, 1,260, 1,228 |
| 250 KB and a 500 KB list, as one piece | 312, 305, 299 | 473, 451, 520 | 358, 382, 342 | 1,299, 1,403, 1,216 |
| **The same, in runs of 16 KiB** | 246, 247, 231 | 366, 340, 323 | 277, 295, 284 | 1,318, 1,353, 1,243 |
| The same, by transaction | 282, 262, 258 | 419, 390, 334 | 304, 292, 291 | 1,647, 1,453, 1,458 |

The runs share nothing, and they win. So my first guess was wrong too: most of the cost was not in the bytes. One piece cannot leave
until all of it has come, waits whole at each hop, and goes out through one holder's interface. Its median time to be visible was 198 ms more than to be valid, and the runs' was 157 more.

Cutting by transaction gained 11 ms on that step, and lost 17 before it. It took 5 ms to cut a list and 17 to sort it together again for its hash, on a busy machine. It also finds little to share.
In a burst most of a builder's bids are beaten unread, so two that are stored are many changes apart.

That could be an artefact of 10,000 bids a second, so I also tried its best case: three builders, 20 bids a second and 60 in the burst, on 15 relays of
a busy machine. With the same three seeds, runs had medians of 214, 216 and 218 ms, and transactions 225, 232 and 229 and their bytes were within 3%.

## The choice

Runs, which are 60 lines and easy for a builder in any language to cut. A faster join might bring the cut by transaction level with them. It would
also need a second check that each list has only one cut, which the experiment left out. It is worth another look if stored bids turn out to differ by under 5% of their transactions.

The list's pieces come straight after the frame, because its RLP prefix then says how many there are.
