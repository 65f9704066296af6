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

A tester of the fix (a model) broke its first version in six ways, each now a row or test in `feeds/merge_test.go`. A lone node that fell back in a gap was taken to be behind, so its old head was
served. A dead witness was overruled by a lagging node's repeat. A backup that hung between a reorg and its undoing, came back far behind, or had slow look-ups made its relays refuse. A hung backup
went on vouching for a block that no other node had, so nodes are now probed (`TestAFrozenNodeVouchesForNothingBesideOneThatAnswers`). A backup that strays still costs the slot
(`TestAStrayBackupCostsNoSlot`, expected to fail): the relay sees just what it would if its first node were slow to see a true reorg.

A further tester (a model) broke the second version. A lagging backup that built on the old parent, or replayed a reorg, cancelled the objection of a node that was answering, and every relay served the
abandoned parent again. Now only a node that is hung or gone can be overtaken. One row of the test had demanded the wrong answer, and now demands doubt. A second gap also made a node look merely behind.

Reading that fix showed one more way. A backup that replayed old events still overruled a witness that had since died or hung. It must now have come back to the parent as often as the witness saw it go,
or have built on it past the witness's head. Two more rows failed before that.

**Cost.** Four small requests a second to each node of a relay that has several. One stray node among a relay's several makes that relay refuse the parent that it left. A stray node that every relay lists does so everywhere, for that slot.
