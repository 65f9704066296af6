# C13: two stray nodes of nine made every relay refuse

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** With three voters in each of three regions, one node in each of two regions followed a rival block. The other seven relays answered 503.

**Cause.** Freshness was kept only by region, so one witness of a reorg had to stand for its region's majority.

**Fix.** [Each tip has an age](c2-minority-parent.md). A region may have seen a reorg only if its witnesses and its silent voters are most of it.

**Tests.** `TestOneWitnessStandsForNoRegionWhoseOtherVotersAreHeard`.

**Failed attempts.** None. The rest of this entry is a limit, and all of it is refusals: a relay whose own node is on a minority fork refuses the true parent
(`TestARelayWhoseNodeHasStrayedServesTheQuorumsParent`, expected to fail), since it cannot tell that from being the first to see a reorg. Refusals under cut links or loss
were not worked on.

**Cost.** None from this fix. [C1's](c1-first-node-hides-reorg.md) made one case worse than in 5c96102, which served in it: a backup node that leaves the true parent now costs the slot at every relay that lists it,
and so everywhere if most regions share it (`TestAStrayBackupCostsNoSlot`, expected to fail). That cannot be undone. Each relay hears the same events and answers as when the backup has seen a true reorg and
the first nodes are slow, and P3 forbids serving then. Waiting does not help, since nothing bounds how slow a node that answers may be. A backup that never had the true parent [costs nothing](c2-minority-parent.md).

**A later attempt.** A build let a relay overrule its own node once a quorum had gone on announcing the parent for a second. It served in the test above, and so broke `P3-abandoned` there, and again at seed 1000000000232, the 233rd tried.
No other wait would do. In one run the relay's node has strayed. In another it has seen a true reorg, and a quorum's nodes are late by more than the wait. The relay hears the same in both, and P3 forbids serving in the second. So no fix is possible.
[Serving on a quorum of fresh tips](../dirty-nodes.md) failed in the same way, in 1,101 of 2,000 dense seeds.

**One wrong root for two parents.** In seed 1000010014244 at d4389a9, most regions announced a Gloas parent under a root that no block has. One of those nodes then announced another hash for the slot under the same root.
That is just how a node says that it has left a payload out, so its relay alone refused the first parent. It is a limit for the same reason: the relay cannot tell it from being the first to see that.
`TestAGloasParentIsServedThoughItsNodeGivesItsWrongRootForAnotherHash` is expected to fail, and passes with a second wrong root.
