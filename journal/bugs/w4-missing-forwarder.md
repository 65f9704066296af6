# W4: a payment to a forwarder that the chain lacks was sold (fixed)

**How it showed.** With no simulator, a block sent its value to the forwarder's address on a chain where that account is empty. The payer's balance fell, so the check passed. The proposer gained nothing.

**Cause.** The check assumed that the contract is deployed everywhere.

**Fix.** The contract keeps nothing, so from Gloas on an access list that leaves a balance at its address shows that it is absent. That alone left the same hole before Gloas, where a block shows nothing.
There the forwarder now counts only on mainnet, which is known by its validators' root. The public testnets are already in Gloas.

**Test.** `TestAPaymentToAForwarderThatTheChainLacksIsRefused` has go-ethereum run the block in both forks. Both failed before the fix.

**Cost.** On a private chain before Gloas, a builder must pay directly, or the relay must have a simulator.
