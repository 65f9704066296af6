# A lax simulator overruled a strict one, and a hung one turned bids away

**Found by** a tester of clients (a model), on running relays, after [D11](d11-faulty-simulator.md)'s fix.

**How it showed.** After one failure of a strict first simulator, a lax second one passed every underpaying block from then on. So it did if the first took over 500 ms.
With the second hung, 50 invalid blocks a second held every place, and 202 of 250 got `overloaded`.

**Cause.** The node whose verdict last stood was asked first for ever, and the first pass won. Each refusal waited a second for a node that was known to be silent.

**Fix.** Nodes are asked in their listed order, and a pass waits up to 1 s for those before it (`chain/blocksim/consult.go`). Every node is always
asked. A refusal waits for its second opinion in a place apart. A node is waited for less only while there is fresh evidence that it has hung (`standing.go`).

Another tester (a model) showed two faults in the first form of that, on running relays.

- N10: the mark of a late node never lapsed, and a block was taken from it after 250 ms, before it could clear the mark. A strict first node that takes 350 ms was late once, and a slot later five of six blacklisted bids passed.
  Now a slow block among answered ones marks nobody, a mark lapses after two idle seconds, and a marked node that answers a ping has its full second.
- N11: with the second node hung, each refusal waited 1 s for it, and 18 or 19 of 80 valid bids were late. Now a refusal waits 250 ms for a marked node that does not answer its ping.

**Tests.** `TestAStrictNodeIsAskedFirstAgainOnceItWorks`, `TestALaxNodeDoesNotOverruleAStrictOneByBeingFaster` and `TestAHungNodeHoldsUpFewBlocks`. Two older tests
demanded that a failed node be skipped, which was the bug. For N10, `TestOneSlowAnswerDoesNotLetALaxNodeOverruleASlowerStrictOne`, `TestANodeThatIsBackHasItsFullTime` and `TestSlowBlocksAmongOthersDoNotRestANode`.
For N11, `TestRefusalsDoNotWaitForANodeThatIsKnownToHang` and `TestANodeThatAnswersOnlyPingsHoldsUpFewBlocks`.

**Failed attempts.** A version that also rested a node after a wrong refusal was dropped. A builder could have used one disputed block to switch the strict node off.
The first fix still let the hang's first second hold every place: `TestInvalidBlocksKeepNoValidOneWaitingWhenTheSecondNodeHangs`.
It also skipped a silent node for a second, so an independent tester (a model) got valid bids refused, and a blacklisted one passed, with one slow block:
`TestOneSlowAnswerTakesAwayNoNodesSay`. Not waiting at all for a hung node judged 133 of 320 invalid blocks in time, against 28, and was undone. A tester (a model) showed that
its return then went unseen for up to a second, in which a first node with a wrong state failed valid bids.
Having no marks at all was judged on paper. It is simplest, but while the first node hangs every bid is 1 s late, and a relay passes at most 48 a second.

**Cost.** While the first node fails or has a wrong state, each block goes to it and then to the next. While it hangs, each block is 250 ms late, and one every two seconds
1 s late. So is each refusal while the second hangs. A first node that is slow, but answers within 1 s, is never passed over: every block waits for it.

A hang takes a second to find, or two if the node answers pings, and must be found again after two idle seconds. Blocks wait 1 s meanwhile. So in the tester's case of N11, where five builders share an address
and with it one upload at a time, 10 of 80 valid bids were late, by up to 1.4 s. Over streams none was.
Since [S8](s8-floods.md)'s last fix a slow bid holds its address for only 400 ms. On five running relays with one faulty key, the slowest of 25 honest bids then took 497 ms, against 1,068.
With four faulty keys at the address, each new one still holds it for a second: six bids took over 1 s, and up to 1.8 s, against five before. That is the open part of S8.
A refusal stands while the other node is down or silent, so a first node with a wrong state then fails valid bids, as a lone one does.
A node that has missed two blocks in turn while it answered pings counts as down until it answers a block, which one that needs over 250 ms may not get to do for two seconds after its recovery.
