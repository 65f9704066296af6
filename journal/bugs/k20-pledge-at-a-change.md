# K20: a pledged block needed the next roster's quorum

**Cause.** Once a successor is accepted, a lien must reach its voters before the block is released, or [P9 can break](p9-second-loss.md). A valid block therefore missed P4 if all of these happened in one slot:
it was pledged, a change was accepted, its entry relay died before the verdict, and the new roster's quorum was out of reach. Only the simulator showed it.

**Fix.** No successor is accepted while a pledged bid can be sold. From the first ballot a voter takes no pledge, and names no successor in its promises until the slots of those that it took are over.
A voter that has restarted assumes that it took one. No message changed. The stories are in `pledges_test.go`.

| Option | Why it lost |
|---|---|
| Voters stop pledging when they first want a successor | An approval may wait for days. And a voter that changed its mind would pledge again, though a leader that is cut off had accepted on its word |
| Pledging never resumes after a ballot | A dead voter that came back during the wait would leave collateral off until the next change |
| Old voters wait between acceptance and agreement | Tables confirm no write meanwhile |
| New voters read the old ones again after their last slot | That read is a refill, which itself sends liens to a quorum |

**What the first draft missed.** A bid that was never pledged needs a lien too, if it was served from staged copies and nobody is left who knows that it passed. A staged copy within collateral now counts as a pledge.

**Cost.** Where builders have collateral, a change or a move of seats waits up to a slot and a half longer, and their bids are stored only after the verdict until it has taken over.

The wait goes by network time, as P4 does. P9 does not, so a lien still goes to the new quorum if wrong clocks or a voter of an earlier release let a successor be accepted too soon.
