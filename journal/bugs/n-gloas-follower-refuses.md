# In Gloas a follower refused most proposers for seconds after its region's voter stopped

**Found by** a tester of the core (a model), on running relays.

**How it showed.** The voter was killed or stopped just before a slot. Its follower answered 11 or 12 of 15 requests for a bid with 503, each after half a second.

**Cause.** A bid is signed only on a look-up of the payment cap that began within the last second. For 3 s after its last pull, a follower gave its own voters 750 ms in every look-up before it asked anybody else.
So each look-up was nearly too old when it ended.

**Fix.** After 400 ms a follower reads the quorum itself as well. If that answers first, it stops relying on its voters until it has pulled from one again (`records/replicated/lookup.go`).

**Test.** `TestAFollowerWaitsOnlyOnceAndBrieflyForVotersThatHaveJustDied`. In the tester's case no request of 90 was refused or late, with the voter killed, stopped or cut off from the other regions.

**Cost.** Followers call the other regions after 400 ms of their voter's silence, where it was 750.
