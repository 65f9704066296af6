# A lax simulator overruled a strict one, and a hung one turned bids away

**Found by** a tester of clients (a model), on running relays, after [D11](d11-faulty-simulator.md)'s fix.

**How it showed.** After one failure of a strict first simulator, a lax second one passed every underpaying block from then on. So it did if the first took over 500 ms.
With the second hung, 50 invalid blocks a second held every place, and 202 of 250 got `overloaded`.

**Cause.** The node whose verdict last stood was asked first for ever, and the first pass won. Each refusal waited a second for a node that was known to be silent.

**Fix.** Nodes are asked in their listed order, and a pass waits up to 1 s for those before it (`chain/blocksim/consult.go`). Every node is always
asked. One that was silent while another answered is waited for only 250 ms, except by one block a second. A refusal waits for its second opinion in a place apart, and is
`unavailable` if it can neither have one nor wait.

**Tests.** `TestAStrictNodeIsAskedFirstAgainOnceItWorks`, `TestALaxNodeDoesNotOverruleAStrictOneByBeingFaster` and `TestAHungNodeHoldsUpFewBlocks`. Two older tests
demanded that a failed node be skipped, which was the bug.

**Failed attempts.** A version that also rested a node after a wrong refusal was dropped. A builder could have used one disputed block to switch the strict node off.
The first fix still let the hang's first second hold every place: `TestInvalidBlocksKeepNoValidOneWaitingWhenTheSecondNodeHangs`.
It also skipped a silent node for a second, so an independent tester (a model) got valid bids refused, and a blacklisted one passed, with one slow block:
`TestOneSlowAnswerTakesAwayNoNodesSay`.

**Cost.** While the first node fails or has a wrong state, each block goes to it and then to the next. While it hangs, each block is 250 ms late, and one every two seconds
1 s late. The next node's rules apply if the first takes longer than that. A first node that is slow, but answers within 1 s, is never passed over: every block waits for it.

**Still open,** as another tester (a model) showed on running relays. No fix was tried for either, and each has a test that is expected to fail.

- N10: a mark never lapses with time. A strict first node that takes 350 ms was late once, and a slot later five of six blacklisted bids passed
  (`TestOneSlowAnswerDoesNotLetALaxNodeOverruleASlowerStrictOne`). Letting a mark lapse after a few idle seconds would narrow it.
- N11: with the second node hung, each refusal waits 1 s for it. Beside four senders of invalid blocks, 18 or 19 of 80 valid bids were late, by up to 2.4 s. `TestAHungNodeHoldsUpFewBlocks`
  lost its bound on that when refusals began to wait, and `TestRefusalsDoNotWaitForANodeThatIsKnownToHang` has it now.
