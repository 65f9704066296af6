# C2: a parent that only a minority had was served after all had left it

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** One region's node had block A and then reorged to B. The others went straight to B. They served A's bid for the rest of the slot, and acknowledged new
ones.

**Cause.** A parent was served unless a quorum had seen it go, and no quorum can see a block go that it never had.

**Fix.** The rule is turned round. A header needs a connected node that has the parent on its chain, at the relay or at a voter. A tip outlasts its voter, so gossip now
carries each tip's age, and one older than 400 ms vouches for nothing. Bids are refused when some feed doubts the parent and none vouches.

A node that hangs on A would still vouch, so a tip also says when its node has another block in the parent's place, and a quorum of those ends the sale.

**Tests.** `TestAHungMinorityKeepsNoParentOnSaleAgainstAQuorumThatNeverHadIt`, `TestAParentThatOnlyAMinorityHadGoesWhenTheyLeaveIt` and `TestADeadVotersWordKeepsNoParentOnSale`. The simulator checks every served bid against the nodes'
true heads (`sim/vouch.go`), and has a mutant for each half of the rule.

**Failed attempts.** Looking up every peer's parent was judged on paper. Nodes that have imported a new head and not yet turned to it would call it orphaned, which is a
false final refusal. A node that lacks the block would still say nothing.

**Cost.** No header is served while no node in reach is connected. A parent that only a follower's node has is served only at that follower. Each gossip reply is a byte
longer for each voter.

**Found by the new rule.** In seed 1000000006051 the nodes gave an ancestor's root by mistake, and went on vouching for it after the true parent had gone. Such a root is now
doubted once its child, which other nodes gave for the same hash, has gone (`TestANodesOwnAnnouncementOfAnAncestorsRootDoesNotOutliveAReorg`). Doubting every root whose execution
number does not match also refused parents that had come back.

**A shared backup.** A tester (a model) gave every relay a common backup node that alone had a block, and went on answering. All served that block's bids. Neither node has seen a reorg, so only the config's order
can say which has strayed. A backup now vouches for nothing while the first node that answers has another block in the parent's place, unless the backup has seen that block go.
So a backup keeps nothing on sale that the first nodes alone would not. `TestAParentThatOnlyABackupEverHadIsNotServed` failed before. It used to list the backup first, and now lists it second.
If it is most relays' first nodes that have strayed, the network follows them and refuses the backups' parent, as it would with no backups.
