# A backup node's blame beat the first node's broadcast

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** Each relay's backup node wrongly called a valid payload invalid, and its first node broadcast the block in 0.85 or 1.4 s. The proposer got `block_rejected` at 1.07 s, and the builder was suspended.

**Cause.** Blame waited 750 ms for the other nodes, and later answers were lost. It also outranked a node that called the block a duplicate while importing it.

**Fix.** Blame waits up to 2 s for a node that has yet to answer or gave no verdict, while that node answers look-ups (`chain/beacon/appeal.go`). Its 200, or the usual proof by look-up, overturns the blame.
The blame is remembered meanwhile, since a node may call the next copy a duplicate. In the tester's 1.4 s case the payload now comes at 1.47 s, and the builder's next bid is accepted.

**Test.** `TestBlameWaitsForANodeThatHasTheBlockInHand`. The simulator gives a relay one verdict for all its nodes, so it cannot find this.

**Failed attempts.** None. A wait with no limit was not tried: a delivery ends after 3 s, so one slow node at each relay would spare an invalid block's builder.

**Cost.** Where one of a relay's nodes blames a payload and another never gives a verdict, that relay's blame comes after 2 s. The rejection and the suspension are later by as much.

**N35.** A node that needed over 2 s was outranked as before. [Judging by imports](w1-invalid-payload-wins.md) replaced this wait, and its file and test. The proposer gets `unavailable` while any node has the block in hand,
and a builder is suspended only as the slot ends. See `TestASlowNodesImportFollowsABrokenOnesBlame` and `TestOneNodesImportOutweighsAQuorumOfBrokenOnes`.
