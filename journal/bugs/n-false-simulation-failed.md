# A valid bid got `simulation_failed` after its proposer changed its gas limit

**Found by** a tester of the clients (a model), on running relays of 5c96102.

**How it showed.** The relay's beacon node took 2 s to give the parent block. A bid on the gas limit in force was refused there, and taken elsewhere.

**Cause.** Without the parent's gas limit a bid suits either registration, and the simulator was given the newer.

**Fix.** Such a bid waits for the parent's gas limit until its auction is a second old, and then gets `unavailable`. [That refusal is by design](n-unchecked-gas-limit.md).

**Test.** `TestAChangedGasLimitIsNotGuessedAt`.

**Failed attempts.** None.

**Cost.** Only an auction in which the gas limit changes is affected.
