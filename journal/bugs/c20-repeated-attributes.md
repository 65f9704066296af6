# C20: the attributes that a relay repeats after a late block are taken on trust (open)

**Found by** a tester (a model), on four running relays with mock nodes. Block N is late, and `beacon.feed.carryOver` repeats the node's last attributes for slot N+1.
That is sound for one parent root and hash. By consensus-specs 96c24f0bf, an empty slot within an epoch changes neither the RANDAO mix nor the withdrawals, whether the parent is full or empty. The faults are in which attributes are repeated.

| Input | Seen | Before [late blocks](../late-blocks.md) were served |
|---|---|---|
| One node of three has wrong withdrawals for N, and alone has N late | Every relay signs 0.4 ETH of stake on those withdrawals, and the right bid gets `wrong_attributes`. The envelope would be invalid, which was not played | Both bids were refused |
| Nodes announce N on N-1 with its payload, and N builds without it | A bid on that payload is served. The spec's `get_proposer_head` takes N's own parent, which is not | Neither was served |
| The reverse | The reorging proposer gets `unknown_parent` | The same |
| Two nodes have N late with its payload. The third has it in time, and announces N+1 without the payload | The repeated attributes overrule the third's. Its bid gets `wrong_attributes`, and its proposer 503 | It was served |
| Every feed has a gap between N's announcement and N | Nothing is repeated, and the proposer gets `unknown_parent` | The same |

None of these was built.

| Option | Cost |
|---|---|
| Repeat, in the core, what a quorum announced for N on the late block's own parent root and hash | It waits for the block to be read. It should mend all but the fourth row, and would run in the simulator |
| Make a root a parent of its own only on a quorum's word | It mends the first row only where nodes announce N without its payload |

**Test.** `TestALateBlocksParentIsNotSoldOnOneNodesWrongAttributes` has the first row, with the repeated attributes scripted. The other rows have no test.
