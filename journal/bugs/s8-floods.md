# S8: a flood could starve a newcomer

**Found by** the project's own floods and unit tests, and by a tester of limits (a model).

**How it showed.** In the queue for HTTP, an older newcomer never had a turn while regulars waited and newer ones kept coming.
An unlisted builder whose top bids hung the simulator, 50 a second, got 503 for an honest builder at the same address.

**Cause.** Ties went to the newest, and the turn that went round the others was given only when no regular waited. An address had one upload at a time for all its keys.

**Fix.** One turn in 64 goes to the oldest newcomer. It is taken from the regulars, so no newcomer waits longer for it.
The keys whose bids have failed at an address share a second account there for a minute, which leaves the first to the rest.
A key whose bid has taken 400 ms moves there too, if that account is idle, and moves back if the bid is valid. Until then its first failure held the others for 2 s.

**Tests.** `TestEndlessNewcomersDoNotBuryAnOlderOneWhileRegularsWait`, `TestABuilderWhoseBidsHangHoldsUpNoOtherAtItsAddress` and `TestASlowBidHoldsUpNoOtherKeyAtItsAddressBeforeItHasFailed` fail without the fixes.
An older test demanded that a second key wait a whole second behind a stalled upload, and now demands 400 ms.

**On running relays.** Five relays got 50 top bids a second that hung the simulator, and 25 bids from an honest unlisted builder. The table has how many of those were answered in over 1 s. Each cell is one run, and with no flood none was late.

| The flood | 5c96102 | With a second account | And with the move after 400 ms | An account for each key |
|---|---|---|---|---|
| One key, at the builder's address | 25, of which 24 refused | 6, by up to 2.1 s | 0. The slowest took 463 ms | 0 |
| A new key for each bid, at that address | 25, of which 24 refused | 25, of which 24 refused | 25, all refused | 18, with 19 refused |
| The same, at another address | 0 | 0 | 0 | 18, with 19 refused |

A proposer's v1 payload took 500 ms with no flood, 499 ms among 2,000 clients that forged its block from other networks, and 2.1 s when they were in its own /16. It took 501 ms again once it had registered from its address.

The buried newcomer did not show on running relays, before its fix or after. With 50 regular connections and 30 clients that kept opening new ones at one address, the longest of 11,000 waits was 596 ms on 5c96102, and is 613 ms now.
So only the unit test is evidence for that fix.

**Still open.** A flood that has a new key for each bid at the victim's address, or a new network for each, still keeps out a builder that is unlisted or has not logged in.
`TestBidsThatHangUnderEverNewKeysHoldUpNoOtherAtTheirAddress` shows it. Keys are free, and until a bid has been simulated nothing tells the honest one from the rest.
Eight places of 2 s check four of them a second, so no order finds it in time among fifty. A listed builder that logs in is not affected.
Seed 901122 of the simulator failed `fair` at c5c913e4 in this way. Blocks that hung, each from a new network, took all 16 places that a simulator's line gives to unlisted builders, and the honest bid was saved after 1.8 s.
`TestBlocksThatHangFromEverNewNetworksKeepNoUnlistedBuilderOut` tells that story. The check has no excuse for it, so a fresh seed can fail likewise.
A flood from a proposer's own network can still make it late, unless it has registered at that relay.

**Failed attempts.** An account for each key is the last column. It saved few of the neighbour's bids, and let one address take all of the simulator's places from every other. Nothing was built for the late payload.
The second account at first began with no history, which let a greedy address go ahead of a newcomer. It now inherits the first one's.

**Cost.** An address can have two uploads at once. A slow bid holds the others at its address for 400 ms, or for up to 2 s while the second account is in use.

**A further attempt** counted only blocks that had not yet hung toward a lane's 16. The story of ever new networks then passed, and that of ever new keys at one address still failed.
It was not kept. A block counts as hung after 500 ms, so by arithmetic a flood of over 32 a second fills the places again, and a simulator would have four times as many running.
