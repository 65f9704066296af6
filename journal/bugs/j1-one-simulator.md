# J1: one simulator's word can spend stake (open)

**Found by** a tester (a model), on five running relays. One relay's `simulators` named a server that passes any block. An invalid block won there, 0.4 ETH of stake was lost, and the stake then stopped.
A valid block that does not pay the wallet would not stop it, so that loss could repeat. That case was not run.

**Cause.** Only the entry relay's simulator judges a block. No setting shows that a server is lax, so the [agreed settings](../agreed-settings.md) cannot cover it.

None of these was built.

| Option | Cost |
|---|---|
| Another region simulates each staked bid before it is stored | Twice the simulations, and a crossing on every bid's path |
| Another region simulates only the leader, and no bid is signed without its word | Less work, but the last best bid waits for it |
| Relays probe their simulators with a block that must fail | Nothing on the bid's path. It finds a server that passes everything, but not one with a narrow fault |

The first two change the bid's path, so the fix waits for that path's redesign.

**Test.** `TestNoBlockIsSignedForOnOneSimulatorsWord`.
