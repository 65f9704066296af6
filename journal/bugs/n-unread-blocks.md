# N26: a relay whose node gives no blocks refuses a parent that the others serve (fixed)

**Found by** the simulator (seeds 1000010025628 and 1000010064605 at d4389a9).

**How it showed.** A relay had restarted, and its node denied having a block. The node announced a slot on that block without its payload, and then with it. Then the node's stream broke.
That relay refused the first parent with `unavailable` from then on, and the others served it.

**Cause.** Two hashes on one block mean that a payload came late, or was withheld. Only the block, or an announcement from the slot before, says which, and this relay had neither. So it doubts the first hash.
The check excuses that while the node denies its blocks. Here the denial ended, but the simulator's node answers no requests while its stream is broken.
A real relay goes on asking, so it takes a node that goes down, or goes on denying the block.

The second seed is from before Gloas. After a gap in its stream a node denied its blocks, so its relay could not place an older parent, and refused it.
P3's conditions say so, and the check has no excuse for it. The parent may have gone in the gap.

**Fix.** Both relays lacked only a block's parent, slot and payload hash. A root fixes those, so any node can give them. A relay now takes such a header from another of its nodes, or borrows it from a voter.
It borrows only the ancestors of its own node's head, so which chain that node is on still rests on the node's own word. A branch that no other node has stays unplaced, as P3 demands.

**Tests.** `TestAParentWithoutItsPayloadOutlastsADeniedBlockAndABrokenStream` and `TestAnOlderParentIsServedAfterAGapThoughItsNodeDeniesItsBlocks` in the simulator, and
`TestARelayWhoseNodeDeniesItsBlocksBorrowsTheirHeaders` on running relays. All failed before the fix.

**Failed attempts.** Going by the other relays' verdict on the parent was judged on paper: this node may be the first to have found the payload withheld, and P3 forbids serving then.

**Cost.** None while nodes answer. While a header is missing everywhere, one small call to each voter, at most four times a second.
