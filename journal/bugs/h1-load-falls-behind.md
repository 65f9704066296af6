# H1: the load fell 11 s behind, and neither slot was sold

**Not proved.** The run's output was not kept. One cause gives most of its signs, and the devnet now names that cause.

**Found by** the project's own measurements: `kestrel`, seed 817425868, on a quiet machine. Voters used twice their usual CPU, and the same seed later passed.

| Suspect | Attempt | Result |
|---|---|---|
| The devnet's process stalled | It was stopped for 11 s | One slot was lost, and the next was sold |
| The history's file held up the clients | Read in the code | They wait only once 65,536 records are queued. Two slots have about 11,000 bids |
| The load's pause of the collector | Read in the code | It ends 400 ms after a burst |
| A pause made the cores count as full | `TestOnePauseDoesNotMakeTheCoresCountAsFull` | It did, for 3 s, and that is fixed. It could delay a bid, but not the load |
| A bad blob delayed other builders at its address | Nine bad blobs on running relays, each followed by another builder's bid | Those took 137 to 314 ms, which the links explain |
| **A relay was slow to start** | One of five was started 20 s late | The load ran 22 s late, the run was void, neither slot was sold, and no stall was reported |

The earlier search assumed that the load never waits for a relay. It does once: no client starts until every relay is ready, and the scripted chain's genesis is fixed before they start.
The devnet allowed a minute for that in silence, and then blamed the cores. Why one of 40 relays would have been late is not known, nor is the doubled CPU explained.

**Change.** The devnet names a relay that holds up the load for over 2 s, and its log, which a void run keeps.

**Tests.** `TestARelayWhoseLateStartHoldsUpTheLoadIsNamed`, and `TestAStallOfTheDevnetItselfIsReported` for the first suspect.
