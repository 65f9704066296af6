# D4: a decoy block took the stake

**Found by** a tester of Gloas (a model).

**How it showed.** A proposer sent a relay an invalid block, and then put a valid one on the chain. Every relay called the second an equivocation, and the stake paid the
proposer. With two valid blocks in hand, a relay published the first one's envelope.

**Cause.** A block claimed the slot before any node had judged it, and a claim that was won stayed won.

**Fix.** From Gloas on a block goes to the nodes alone first, and claims the slot only once one holds it (`core/delivery/vet.go`). A relay with two of a proposer's blocks
in hand marks the claim as contested, and tells the voters, and then only a block with the votes gets an envelope. A node that once called a block an equivocation gets
its envelope when it has the votes, which an independent tester (a model) found missing. A block also goes at once to a node in every region, so that it cannot hold the claim
unseen from a node with no peers. On running relays such a block then reached the chain before its rival, and got its envelope.

**Still open:** if a valid rival wins the votes all the same, it gets no envelope. Both blocks are then public, and a slashing cancels the debt. No fix keeps the promises.
Take two runs in which a valid block A reaches a relay as the slot starts. In the first nothing else happens, so P4 demands A's envelope by 1 s. In the second the proposer makes a valid block B, on another bid,
public at 1.1 s, and B gets the votes. No relay or node has seen any difference by 1 s, so A's envelope has left in both. B's envelope would then be a second payload for one proposer, which P6 forbids,
and with none the stake pays. One of P4, P6 and the stake must give way. It is the stake, since that loss alone is bounded by the operators' cap, and is undone by slashing the proposer.

Nothing did slash it, though, unless some node of the chain saw both blocks and cared to. So a relay now does (`chain/beacon/rivals.go`). It reports only blocks that nodes have taken, which anybody
could report, and only if the winner has this network's bid, takes stake and has no envelope. `process_proposer_slashing` then removes the pending payment.
On running relays, with a mock that checks both signatures, all three reported such a proposer, and none did when the first block won. No chain that applies slashings has been run.
A restart used to lose the first block, so a relay now keeps two epochs of them on disk, from about 50 ms after it sees each (`chain/beacon/evidence.go`). `TestARestartedRelayReportsALoserThatItsNodeNoLongerShows` covers that.
The stake still pays if a reorg changes the winner [over four slots later](n-rival-unreported.md), or if no block includes the report in time.

**A later find.** A tester of the clients (a model) took the stake with no report, on running relays. The loser was self-built, or was never a node's head, and relays noted only heads with their own bid.
No payload had left, but nodes that have seen a rival refuse an envelope for good under `consensus_and_equivocation`, as the Beacon API demands. Three things changed.

- A node that refuses is asked again with `consensus`, once it has heard over 80% of a committee vote for the block. The claim is untouched, so one payload leaves at most.
- Every block that a look reads is noted, whoever built it.
- If the winner takes the stake, a node is asked to list the slot's other blocks.

Asking for `consensus` on a bare majority was judged on paper, and would leak. A proposer can split the votes, and the next proposer's boost adds 40% to the rival, so a block is safe only above 70%.
The other 10% allows for one committee being a sample. The chain charges from 60%, so between 60% and 80% only the report saves the stake. None can be made if the nodes drop the loser
without importing it: the Beacon API serves no such block. With a mock that honours the parameter, the winner of both cases got its envelope and the stake lost nothing. With two thirds of the votes no payload left, and all three relays reported.

**Tests.** `TestANodeThatHasSeenARivalPublishesOnlyAnUnbeatableBlocksEnvelope`, `TestAProposerIsReportedOnlyIfItsSecondBlockTakesTheStake`, `TestABlockThatMayClaimItsSlotGoesToANodeInEveryRegion`,
`TestABlockThatNoNodeHoldsClaimsNothing` and `TestAProposerThatHasSignedTwiceGetsAnEnvelopeOnlyOnVotes`. The simulator fails an envelope for a block that no
node holds, and has a mutant for it. `TestANodeThatRefusedABlockGetsItsEnvelopeOnceItHasTheVotes` covers the node that changes its mind.
`TestTheBlockWithTheVotesGetsItsEnvelopeThoughAValidRivalCameFirst` is expected to fail.

**Failed attempts.** Two were judged on paper. Letting a block with votes take over a claim for the same payload leaves a decoy that names another bid, and nodes that
have seen both blocks refuse the envelope. Giving up a claim that a quorum's nodes reject lets two payloads leave if those nodes only lag.

**Cost.** For a block that a proposer sends, the claim now follows the node's import and does not overlap it. A Gloas auction closes only then.
A validator that signs twice by accident is slashed too, if its second block takes the stake. Each relay makes one more look-up for each slot, and another if its block takes the stake.
Each block that a proposer sends crosses to every region, without its payload.
