# Seven ways to lose two blocks on one collateral

**How it showed.** A second reader (a model) looked for quorums that need not meet, and wrote a story for each in `liens_test.go`. All seven broke `P9-secured`. None was seen on real relays.
Each needs a block that gets no verdict, and a partition or a lost message that keeps its lien from spreading. No seed had found one by then, and the simulator's liens had outlasted a wiped disk.

| Breach | Fix |
|---|---|
| New voters take in the old ones' lists when a change is agreed, and the old ones go on selling for three slots | Once a successor is accepted, a lien is a confirmed write to the table, and no more bids are pledged |
| A voter votes, is wiped and is refilled within the vote's second, before the other voters have the lien | A lien is such a write for a second after its voter has helped with a refill |
| A voter holds a pledge before its list is refilled. On real relays a wiped one also waits for gossip, which the simulator leaves out | It must be whole under the slot's roster |
| A voter restarts, forgets a pledge, and holds one for the slot's other proposer | It holds none for a slot that was on sale when it started |
| Two keys pledge one block, and the relay that claims it knows only the cheaper | The block waits for a quorum's replies, and a new pledge needs new votes |
| Voters that know a block from gossip answer a claim for its rival, and those answers count for it | A vote names the pledges that it has liens for |
| Collateral is lowered, and the block is known only by staged copies | The most that the builder has ever had decides |

## Options for the roster change

| Option | Why it lost |
|---|---|
| Old voters accept only once their pledged slots are over | Tables confirm no write between acceptance and agreement, which would then last a slot |
| New voters read the old ones again after their last slot | The old ones may be gone by then, and collateral would never work again |
| Every lien is a confirmed write | A further round trip for each block that is signed before its verdict |

**Cost.** Bids wait for the simulator during a change, for about three slots. A block that was pledged just before a change was accepted needed its verdict or a quorum of the new roster, until [K20](k20-pledge-at-a-change.md) was fixed.

## Seed 250007116497

At 9bd3c775 this seed lost blocks in slots 2 and 16, with two changes of roster between. Its partition played no part. The second pledge was held by the two new voters, and each lacked the lien for its own reason.

| Voter | Why it had no lien |
|---|---|
| The first change's | That change was agreed at 1.20 s and the lien taken at 2.44 s, which is the first breach above |
| The second change's | The simulator of that commit handed no liens to a new voter at all. A real one would have had this lien from its refill, and refused the pledge |

`TestCollateralIsSpentOnceThoughTwoChangesReplaceAQuorum` tells it as a story. That breaks `P9-secured` at 9bd3c775, and passes now.
