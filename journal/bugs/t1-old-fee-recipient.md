# T1: a slot was sold to the proposer's old fee recipient

**Found by** six testers (models) separately: those of the core, the clients, delivery, storage, repair and the beacon nodes, on running relays of 5c96102.

**How it showed.** A proposer changed its fee recipient and got 200. One relay had been cut off, restarted or short of disk. It acknowledged a bid that paid the old address, and every relay served that bid. In Gloas, preferences for another branch stayed binding after the chain's own were heard.

**Cause.** There were four. A bid was judged by the local copy before the auction's look-up had ended. A failed look-up was ignored. A look-up's answer was used only by way of the disk. And a look-up asked one voter in each of most regions, which need not meet a write to most voters of most regions.

**Fix.** `Table.Lookup` reads most voters of most regions, and only copies that are whole count. `Table.Confirm` keeps the answer in memory. An auction tries until that succeeds, and its bids wait up to 2 s and then get `unavailable`. Another branch's preferences stand in only until the right ones are heard. `validator_registration` reads a quorum too.

**Test.** `TestNoBidIsJudgedBeforeAQuorumHasBeenRead`, `TestAnotherBranchsPreferencesOnlyStandIn`, `TestALookupMeetsEveryWrite`, `TestAConfirmedRecordNeedsNoDisk` and `TestSeededFaults`.

**Failed attempts.** None.

**Cost.** An auction's first bids wait for one round trip to most regions, or up to two at a follower. `validator_registration` takes as long, and is 503 at a relay that is cut off. The tables' calls between relays have changed.
