# M21: a doubt cost a builder its bid for good, and a firm bid in doubt was stored (fixed)

**Found by** a second reader (a model), who called P7's three new reasons to withdraw a bid a weaker promise. The rest came from reading the code.

**How it showed.** In the simulator, a replaceable bid stayed cut after its builder was cleared, the stake resumed or its branch came back. A firm bid that fell into such doubt during its simulation was saved, which leaves its proposer with no header.

**Cause.** A cut was the only way for a bid to give way. Offers had a rule of their own, which ran only as they arrived.

**Fix.** `delivery.Grounds` judges an offer, a valid bid before it is stored, a stored bid and a header. Only a ban or a pledge's want of collateral cuts. For any other reason the step is marked, and voters echo the next best.
Agreement on a date holds whatever they echo, so that needs no level.

**Tests.** `TestABidInDoubtIsPassedOverAndThenStandsAgain`, `TestAFirmBidThatFallsInDoubtDuringItsSimulationIsRefused` and `TestARelayOnABranchOfItsOwnPassesNothingOver`. Mutants restore the old rules.

**Changed check.** `P7-stands` does not demand a bid that no running relay may sell.

**The checker.** Seed 1753200000177 failed `P7-stands` at 31b2afe1. A builder's block was invalid, and its bid in the next slot was passed over, as P7 says. The check allowed that only where a story had said so.
It now also allows it after such a block, which it knows of without asking a relay.
