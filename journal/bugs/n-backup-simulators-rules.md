# A backup simulator's blacklist overruled a first one that was in time

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** The first of two simulators passed a block after 700 ms. The second, asked after 500 ms, had it on its blacklist, and the bid got `simulation_failed`. At 300 ms the same block got 200.

**Cause.** A pass waited for the earlier nodes, but a refusal about the payment or a blacklist did not.

**Fix.** Both wait alike, and the earliest node's stands (`chain/blocksim/consult.go`).

**Test.** `TestAStrictNodeDoesNotOverruleAnEarlierOneByBeingFaster`.

**Cost.** While the first node is silent, such a refusal comes as late as a pass: after 1 s, or 250 ms once the hang is known.
