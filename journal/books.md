# The books

## The problem

A treasurer had one line: balance, owed and total takings. A statement must be checked against the chain, and a year must take under a minute. A year is 2.6 million blocks.

| Option | Verdict |
|---|---|
| The command reads each block from a beacon node | Not built. At a millisecond a block a year takes 44 minutes, and most nodes keep only five months |
| The command keeps a cache on the treasurer's machine | Not built. Its first run is as slow, and who took and served a bid has expired by then |
| A table of its own | Not built. The slots' records are already replicated, refilled and backed up |
| **A page for each final epoch, among the slots' records** | Chosen |

A page has the chain's side, and the delivered rows are joined to it when a statement is made. A row that comes late, as after an outage, then mends its own difference.
Pages are made by following parents from the finalized block. A request by slot cannot tell an empty slot from a pruned block.

Old states are not kept by most nodes, so a balance is read only at the finalized block of the moment. The chain's queues of builders' payments are not read, so the check of balances has four epochs of bids as slack.

## The wallet

Takings were the values that blocks were sold for, so a block that paid less, or a theft from the wallet, was no difference.

| Option | Verdict |
|---|---|
| The command asks an execution node | Not built. It needs an archive node, and a flag that a treasurer may leave out |
| A balance for each page | Not built. A short payment and a gift in one epoch would cancel, and a difference would have no slot |
| **The page's writer reads the balance around each payload, from its simulator** | Chosen. It is 33 calls an epoch, for blocks 64 to 96 deep, and geth keeps 128 states |

A refill is sent in one payload and counts from the next block, so the page keeps that block's deposit beside the balances. Its gas is not read, and up to the refill's own limit is allowed.
A deposit that waits in the contract's queue is named as a difference, which errs on the loud side.
Ten days of sales took 0.85 to 1.12 s on two busy cores, against 0.77 to 0.99 s for pages with no balances (three alternating runs, three formats). A year took 21 to 22 s on four cores without them, and was not timed again.
A page is written once. So a voter that cannot read the wallet passes, and writes the page unchecked only if it is still missing at its next turn.

## The audit

A relay recorded only the first time that it gave out a header. Anyone may ask for headers, so a relay could have served a stale bid to the proposer and passed. It now records the last time too, and the audit judges by that.
The first idea for finding a pool's slots was past epochs' duties. Nodes need an old state for those, so the audit reads blocks' headers, and asks the relay only about empty slots.

## Not tested

No real beacon node was run. Before Gloas the scripted chain's blocks do not carry the hash of what was sold, so a devnet's statement calls those sales orphaned.
