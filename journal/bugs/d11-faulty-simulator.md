# D11: one faulty simulator refused every bid

**Found by** a tester of beacon nodes and simulators (a model).

**How it showed.** The first of two simulators had a wrong state. Every valid bid got `simulation_failed`, and the second was never asked. A reply whose result was
`false` passed a block.

**Cause.** The first verdict counted, and any result was a pass.

**Fix.** A refusal goes to the next simulator, and stands unless one passes the block within 1 s. A refusal about the payment or a blacklist
is final, since a laxer node must not overrule it. Only `null`, or a lone `block_value`, is a pass.

**Tests.** `TestARefusalStandsOnlyIfNoOtherNodePassesTheBlock` and `TestOnlyACleanAnswerPassesAndOnlyAKnownVerdictFails`.

**Failed attempts.** The first version went on asking the node that had passed the block, and waited for a hung one: see [the simulators' order](n-simulator-order.md).

**Cost.** An invalid block is run once by each simulator. A lone faulty simulator still refuses valid bids.
