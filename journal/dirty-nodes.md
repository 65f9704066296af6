# A simpler way to follow the chain

**Problem.** Following the chain has given 40 bug entries, and each left a flag or a case in `core/feeds` or in `revise`. The idea was that an event only marks a node dirty, one loop reads its state,
and a header needs a quorum of fresh tips. A gap, a restart and a replay would then be one case, and a stray node could be outvoted ([C13](bugs/c13-two-nodes-of-nine.md)).

**Trial.** It was [built in the simulator](../experiments/dirty-nodes/README.md). The figures are the shares of header requests for the proposer's true parent that were refused on account of the chain, with no excuse.
They leave out refusals for lack of a quorum. Dense seeds have constant reorgs and failing nodes. The first range ran a few commits earlier than the others.

| Rules | 1,000 dense seeds | The next 1,000 | Seeds 1000 to 1249 | Dense seeds that broke P3 |
|---|---|---|---|---|
| Before [R3](bugs/r3-restart-loses-gloas-auction.md) and [N26](bugs/n-unread-blocks.md) were fixed | 5.9% | 5.4% | | 0 |
| **Today's** | 6.1% | 5.5% | 1.1% | 0 |
| Read, and serve on a quorum | 7.3% | 7.1% | | 1,101 |
| The same, but a relay's own node has a veto, and a word against a parent is remembered | 7.5% | 6.9% | 1.5% | 0 |
| Read, with the veto and the memory, and serve on one node's word | 5.6% | 4.6% | 1.0% | 1 |

Any change sends a seed down another path, so differences of a few tenths may be chance. The two fixes show no gain here, though each ends its own story's refusal.

**What failed.**

- A quorum alone serves a parent that the relay's own node has left. That is what would end C13, and P3 forbids it.
- With the veto but no memory, 8 of 200 dense seeds broke P3.
- A safe quorum refuses a quarter to a third more, since today one working node is enough. It failed `available` in 17 seeds.
- The last row refuses least, but served a withheld payload in seed 1000000001802, and called a live parent abandoned in three others. It also fails 10 of the 70 stories of the chain, in several by serving.

**The trial flatters it.** Its reading takes half a millisecond, works at a node that denies its blocks, and says exactly which payload the node builds on. A real node shows that safely only 9 s into a slot,
so Gloas would still need the rules for events. A simulated relay also has only one node, so the rules for several were not replaced.

**The last row, finished.** It was the only candidate, so it was run again at 183905d4, on the second 1,000 dense seeds. One variant tried to make it safe, and one took away part of the flattery.

| Rules | Refused | Seeds that broke P3 | With a false refusal | That failed `available` |
|---|---|---|---|---|
| **Today's** | 5.6% | 0 | 0 | 0 |
| The last row | 4.9% | 7 | 2 | 0 |
| That, with today's rules for merging tips | 5.0% | 6 | 2 | 0 |
| The last row, but a node that denies its blocks cannot be read | 7.9% | 12 | 1 | 30 |

So the breaches come from the reading, and not from how tips are merged. Three were replayed. In two the auction had been announced under a root that no block has, and in the third a Gloas payload came and went round a gap.
Those are the cases for which `core/feeds` has its rules. The gain is gone once a reading can fail, though that variant borrows no headers from voters, as today's rules do.

**Choice.** Today's rules stay, since no variant both was as safe and refused less. One part was kept: an answer about a payload is dated by the node's last event, and the next event voids it.
