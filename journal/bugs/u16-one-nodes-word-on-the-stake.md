# U16: one beacon node is believed about the stake (fixed for the balance)

**Found by** a tester (a model). It read the code.

**Cause.** Only the entry relay's audit bounded a bid, unless another relay served it.

**Fix.** The region that gives the second opinion also checks the bid against its own free stake, if it has read that. Still open: a relay believes its node that a pending builder is active, and a pending builder's bids get 200.

**Cost.** None.

**Test.** `TestASecondRegionObjectsToStakeThatItsOwnNodesDoNotShow`. `TestOneNodeCannotCallAPendingBuilderActive` shows what is open.
