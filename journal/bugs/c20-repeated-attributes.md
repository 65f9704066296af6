# C20: no bid for a late block's parent that no node announced (open)

The first attempt had relays repeat their node's last attributes. It turned a refusal into wrong answers, and is now `experiments/repeated-attributes/carry-over.patch`.

**Found by** a tester (a model), on four running relays with mock nodes. Block N is late, and the relay repeats the node's last attributes for slot N+1.
That is sound for one parent root and hash. By consensus-specs 96c24f0bf, an empty slot within an epoch changes neither the RANDAO mix nor the withdrawals, whether the parent is full or empty. The faults are in which attributes are repeated.

| Input | Seen | Before [late blocks](../late-blocks.md) were served |
|---|---|---|
| One node of three has wrong withdrawals for N, and alone has N late | Every relay signs 0.4 ETH of stake on those withdrawals, and the right bid gets `wrong_attributes`. The envelope would be invalid, which was not played | Both bids were refused |
| Nodes announce N on N-1 with its payload, and N builds without it | A bid on that payload is served. The spec's `get_proposer_head` takes N's own parent, which is not | Neither was served |
| The reverse | The reorging proposer gets `unknown_parent` | The same |
| Two nodes have N late with its payload. The third has it in time, and announces N+1 without the payload | The repeated attributes overrule the third's. Its bid gets `wrong_attributes`, and its proposer 503 | It was served |
| Every feed has a gap between N's announcement and N | Nothing is repeated, and the proposer gets `unknown_parent` | The same |

It also made [`past_slot` come too soon](c19-past-slot-too-soon.md).

**What was done.** Nothing is repeated, and a root is a parent of its own only on a quorum's word. `TestALateBlocksParentIsNotSoldOnOneNodesWrongAttributes` has the first row, with a mutant.

**What is open.** The proposer is refused, as in v0.6.1, if the late block reached most nodes before they announced the next slot. `TestASlotOpensOnALateBlocksParentThoughNoNodeAnnouncesThat` is expected to fail.
The likeliest fix is to repeat, in the core, what a quorum announced for N on the late block's own parent root and hash. It must wait for the block to be read, and would not mend the fourth row.
