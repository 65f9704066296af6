# G9: a quick rolling restart leaves a slot with no gossiped bid (open)

**Found by** a tester (a model), on five running voters in Gloas and Izar. Each was restarted as soon as the last was ready, about 1.3 s apart. In four runs of four, a proposer that saw only gossip got no bid for one slot. With two slots between restarts, every slot sold.

**Cause.** A relay takes no turn to gossip in its first slot and a half, since its last run may have spent it (`core/stake/turns.go`). In Izar it also vouches for no leaf of the slot on sale. It can answer requests meanwhile, so `tollgate status` succeeds.

| Option, judged by reading | Verdict |
|---|---|
| `status` fails until the relay has its turns | The relay would call itself not ready while it serves, and a load balancer would drop it |
| The checkpoint keeps the turns that were spent | The right cure for Gloas. It changes a stored format, and leaves Izar's leaves as they are. Not built |
| The [manual](../../docs/upgrades.md#upgrade-one-relay-at-a-time) says to wait two slots | Done, but no fix |

**Test.** `TestAQuickRollingRestartLeavesATurnToGossip` is expected to fail. It covers the turns, and not the leaves.
