# T15: a served bid is missing from the received bids (fixed)

**Found by** a tester (a model), on [running relays](../last-check-bid-path.md). No acknowledged bid is lost. Earlier releases were not tried.

**How it showed.** In a burst of large Gloas blocks, a follower was killed as one of its bids passed. That bid became the best firm one, was gossiped, and outbid two others. `builder_blocks_received` never listed it.
A script then showed it in 4 trials of 4: the follower's links to all but one voter are cut just before the verdict, and it is killed 20 ms after.
With no cut and no kill the row is there. So it is if the entry relay is a voter that holds a copy and comes back.

**Cause.** From Gloas on, staged copies count toward a bid's receipts. One voter that hears `Valid` can then put the bid in its register, and gossip does the rest.
But only the entry relay tells holders to mark their copies valid, or a coordinator that finishes a bid which is not yet stored. A copy with no mark is not listed, read back or repaired.

**Fix.** A holder that finds its staged copy's bid stored marks it by itself, if nobody has asked within a second (`replication/marks.go`). Marking at once would add a write to every bid. It costs a second write of the mark when the entry relay's is over a second late.

**Test.** `TestAGloasBidThatIsServedIsMarkedThoughItsEntryRelayDies`, and a mutant.
