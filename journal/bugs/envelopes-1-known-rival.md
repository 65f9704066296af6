# A proposer that was known to have signed twice got the loser's payload

**Found by** a tester (a model), on running relays.

**How it showed.** The proposer published a block of its own, and then sent a relay a second with the co-op's bid. Four nodes of five called it slashable. The fifth lagged, and broadcast the payload. That happened before Gloas too.

**Cause.** Only two Gloas blocks with the co-op's bid, in hand at one relay, counted as rivals.

**Fix.** A turn remembers the first block that bears its proposer's signature, and is contested by any other (`claims/rivals.go`). That block may be refused, fit no auction, be on a node's chain or be named in a claim. Voters hear of it at once, and say so in their votes.
Before Gloas voters now ask their nodes for the slot's block too. A node's bare word of a rival pauses the payload for 400 ms, and two regions' contests the turn.

**What was not done.** Believing one node would let it cost an honest proposer its block. Counting a Gloas block that a quorum's nodes have rejected would delay the real block's envelope for nothing.

**Cost.** Before Gloas, a proposer that sends two blocks before either has left now gets neither, where the first used to win. Each voter asks its nodes every 100 ms from the slot's start until a block shows. Telling voters of a lone block needs level 9.

**Tests.** `TestAnyOtherBlockOfTheProposerHoldsThePayloadBack`, `TestOneRegionsWordOfARivalPausesABlockAndTwoRegionsStopIt`, and `TestAProposersOtherBlockAtOneRelayKeepsThePayloadAtEvery`, which has a mutant.

**Changed tests.** Three stories of liens sent a second block before the first had left, and needed the first to win. Two now keep the blocks apart for longer, and the third gets its stale votes from one block that two keys pledged. Each still catches its mutant.
`TestABidThatNeverExistedIsUnknown` sends one block twice, and two end-to-end tests that signed two blocks for a slot now expect `equivocation` there, and go on in the next slot.

**A gap, found by a tester of the fix.** Before Gloas a voter looked only in slots whose bids it knew. After every voter had rebooted none looked, and the second block got its payload. A voter now also looks in a slot that it has forgotten, and any relay does once a node speaks of a rival.
`TestAVoterThatHasForgottenTheAuctionStillLooksForTheSlotsBlock` and `TestAFollowerLooksForTheRivalThatItsNodeSpeaksOf` show both.
The same tester found that a Gloas block which waited for its slot was known only to its relay. Voters now hear of it at once (`TestVotersHearOfAGloasBlockThatWaitsForItsSlot`).
