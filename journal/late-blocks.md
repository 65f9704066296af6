# A Gloas proposer that reorgs a late block

**The problem.** Block N comes after attestations are due. The next proposer builds on N-1, as `get_proposer_head` allows and Lighthouse does by default.
Nodes announce slot N+1 on N without its payload, which has the same parent hash as N-1 with its own. Relays kept one auction for a hash, the last announced.
A tester (a model) saw bids on N-1 get `wrong_attributes`, and the proposer `unknown_parent`.

**Sources.** In consensus-specs 96c24f0bf, `is_bid_compatible_with_head` passes a bid on the head's parent if the head is late or its proposer has equivocated.
In Lighthouse b31bb4ede9, `prepare_beacon_proposer` overrides its head only before Gloas. So a node that has N never announces N+1 on N-1, and whether it did so earlier depends on its lookahead.

**The rule.** A root is a parent of its own if a quorum's nodes have announced one hash on it and on another root, and have both on their chain (`core/tips/roots.go`).
Attributes then compete only within a root. Whether a parent is abandoned or vouched for is judged as before, by the same code.

| Option | Why not |
|---|---|
| Put the root in the auction's key | Keys are stored, and a trace need not name a root |
| Make every announced root a parent of its own | Bids on a root that no block has, or on one region's twin of a block, would be acknowledged again. That was C6 |
| Take any one voter's word for a second root | It was built first, since nodes announce at different times. One node's wrong withdrawals then had no rival, and stake was bid on them |

The first two were rejected on paper.

**When no node announced it.** Relays first made the attributes from their node's last announcement, as a late block arrived. A tester (a model) showed that this could lose stake and serve a wrong parent, so it was taken out: [C20](bugs/c20-repeated-attributes.md).

**Tests.** Five mutants, each caught by a story in `sim/late_block_test.go`. In 2,500 turmoil seeds, 455 blocks were late and 10,172 answers were checked for a named root, with no failure.
`TestAGloasProposerThatReorgsALateBlockGetsItsBidAndEnvelope` plays it on five relays with staked bids. Its gossiped bid was missing at first, since turns were taken only for the auction that stands for the hash.

**What is left.**

- The earlier root is served only if a quorum's nodes announced it.
- A builder has one lane for a hash, so its replaceable bid on one root ends that on the other.
- The top-bid stream shows one auction for a hash, the one last announced.
- `tollgate check` names a parent by its hash alone, so it cannot judge a run with bids on both roots.
