# A simulator refused every Heze block

**Problem.** Relays sent seven lists of requests to `flashbots_validateBuilderSubmissionV6`. The alloy branch that reth's Heze work pins
(Rimeeeeee/alloy 2339ea94d, 2026-12-30) has five in `ExecutionRequestsV5`, denies unknown fields, and has no V7. Every Heze block would have had no verdict,
so no staked bid could stand. The mock read no requests, and so hid it. This was read from source: no real simulator was run on Heze.

**Fix.** `blocksim/lists.go`. Empty lists are no part of the requests hash, so a block without registrations goes with five. If a node cannot read that it gets seven,
and the form that worked is tried first from then on. A block with registrations has one form. A node that cannot read it gives no verdict, the next is asked,
and the builder gets `unavailable` with the reason. A node that skips unknown fields would find another block hash. The relay has checked that hash, so this is no verdict either.

**Options that lost.**
- A setting for each simulator: it goes wrong on the day that the simulator is upgraded.
- Always five when the new lists are empty: a node that demands all seven, as our own parser does, would refuse every such block.
- Dropping registrations from the call: that is another block.

**Left.** With only five-list simulators, a slot whose block must dequeue registrations cannot be sold. A bid on collateral that has registrations is withdrawn
with no verdict, as when the simulator is down, so an invalid one that was sold meanwhile keeps its lien and proves no debt.
