# W1: one builder's invalid payloads won every Gloas slot (fixed)

**How it showed.** With no simulator, nodes answered an invalid envelope with 200, or with 202 and the engine's refusal, and never imported it. The block was listed as delivered, and its builder won again.

**Cause.** A 200 was proof of a valid payload, and only a 400 or 500 could blame one. Clients [answer with any of these](../../docs/dev/chain.md#what-clients-answer).

**Fix.** An answer now decides only what the proposer hears. Each voter [examines its own nodes](../../docs/dev/chain.md#judging-a-payload) and tells the others.
One import clears the builder and earns the row. A quorum's lack makes the builder suspect, and suspends it as the slot ends.
Reading more statuses could not have done it, since Prysm and Grandine answer 200 before their engines have run.

**Tests.** `TestAnInvalidGloasPayloadWinsOneSlotAndGetsNoRow` on running relays, and `TestAnInvalidPayloadCostsItsBuilderAndGetsNoRowWhateverNodesAnswer` in the simulator.

**Cost.** A row waits for an import. If every node is Prysm or Grandine, that is the slot's end.
