# S8: a flood could starve a newcomer

**Found by** the project's own floods and unit tests, and by a tester of limits (a model).

**How it showed.** In the queue for HTTP, an older newcomer never had a turn while regulars waited and newer ones kept coming.
An unlisted builder whose top bids hung the simulator, 50 a second, got 503 for an honest builder at the same address.

**Cause.** Ties went to the newest, and the turn that went round the others was given only when no regular waited. An address had one upload at a time for all its keys.

**Fix.** One turn in 64 goes to the oldest newcomer. It is taken from the regulars, so no newcomer waits longer for it.
The keys whose bids have failed at an address share a second account there for a minute, which leaves the first to the rest.

**Tests.** `TestEndlessNewcomersDoNotBuryAnOlderOneWhileRegularsWait` and `TestABuilderWhoseBidsHangHoldsUpNoOtherAtItsAddress` fail without the fixes. Neither was played on real relays.

**Still open.** A flood that has a new key for each bid at the victim's address, or a new network for each, still keeps out a builder that is unlisted or has not logged in.
`TestBidsThatHangUnderEverNewKeysHoldUpNoOtherAtTheirAddress` shows it. Keys are free, and until a bid has been simulated nothing tells the honest one from the rest.
Eight places of 2 s check four of them a second, so no order finds it in time among fifty. A listed builder that logs in is not affected.
A flood from a proposer's own network can still make it late, unless it has registered at that relay.

**Failed attempts.** An account for each key was passed over, since one address could then take all of the simulator's places for strangers.
The second account at first began with no history, which let a greedy address go ahead of a newcomer. It now inherits the first one's.

**Cost.** An address can have two uploads at once. A builder's first failure still holds the others at its address for up to 2 s.
