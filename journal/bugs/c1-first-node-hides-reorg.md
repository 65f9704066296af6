# C1: the first beacon node hid a reorg that the others saw

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** A relay listed two nodes. The first hung, died or was slower, and the second saw a reorg. The relay served the abandoned parent until its slot began. A
first node that restarted a block behind made it refuse a live parent.

**Cause.** Only the best-ranked node that had announced an auction was asked about it, and within a slot the config's order broke the tie. A disconnected node's
announcement still counted as its word that the parent was on the chain.

**Fix.** `feeds/merge.go` asks every node. One that has seen the parent go outweighs those that have not, a disconnected one vouches for nothing, and one that comes back
on an ancestor of the parent is only behind.

**Tests.** `TestEveryNodeHasASayWhateverItsPlaceInTheConfig` and `TestAHungNodesWrongRootDoesNotOutliveAnothersReorg`. The simulator still gives each relay one node, so
only these cover the merge.

**Failed attempts.** Ranking by head slot was judged on paper: a node that hangs ties in a reorg between two blocks of one slot, and wins one that goes back to an older
block.

**Cost.** One stray node among a relay's several makes that relay refuse the parent that it left. A stray node that every relay lists does so everywhere, for that slot.
