# A lax simulator overruled a strict one, and a hung one turned bids away

**Found by** a tester of clients (a model), on running relays, after [D11](d11-faulty-simulator.md)'s fix.

**How it showed.** After one failure of a strict first simulator, a lax second one passed every underpaying block from then on. So it did if the first took over 500 ms.
With the second hung, 50 invalid blocks a second held every place, and 202 of 250 got `overloaded`.

**Cause.** The node whose verdict last stood was asked first for ever, and the first pass won. Each refusal waited a second for a node that was known to be silent.

**Fix.** Nodes are asked in their listed order, and a pass waits up to 1 s for those before it (`chain/blocksim/consult.go`). Only a silent node is passed over, and one
block tries it again after a second. A refusal does not wait for it meanwhile, and before that waits in a place apart.

**Tests.** `TestAStrictNodeIsAskedFirstAgainOnceItWorks`, `TestALaxNodeDoesNotOverruleAStrictOneByBeingFaster` and `TestAHungNodeHoldsUpFewBlocks`. Two older tests
demanded that a failed node be skipped, which was the bug.

**Failed attempts.** A version that also rested a node after a wrong refusal was dropped. A builder could have used one disputed block to switch the strict node off.
The first fix still let the hang's first second hold every place: `TestInvalidBlocksKeepNoValidOneWaitingWhenTheSecondNodeHangs`.

**Cost.** While the first node fails or has a wrong state, each block goes to it and then to the next. While one hangs, a block every two seconds is 1 s late, and the
others go by the next node's rules.
