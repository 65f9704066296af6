# C13: two stray nodes of nine made every relay refuse

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** With three voters in each of three regions, one node in each of two regions followed a rival block. The other seven relays answered 503.

**Cause.** Freshness was kept only by region, so one witness of a reorg had to stand for its region's majority.

**Fix.** [Each tip has an age](c2-minority-parent.md). A region may have seen a reorg only if its witnesses and its silent voters are most of it.

**Tests.** `TestOneWitnessStandsForNoRegionWhoseOtherVotersAreHeard`.

**Failed attempts.** None. The rest of this entry is open, and all of it is refusals: a relay whose own node is on a minority fork refuses the true parent
(`TestARelayWhoseNodeHasStrayedServesTheQuorumsParent`, expected to fail), since it cannot tell that from being the first to see a reorg. Refusals under cut links or loss
were not worked on.

**Cost.** None.
