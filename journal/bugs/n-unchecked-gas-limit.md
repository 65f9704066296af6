# One bid with a wrong gas limit left a Gloas auction with no header

**Found by** a reader of the code (a model), and reproduced on running relays by a tester of the clients and by a developer (models).

**How it showed.** With no simulator, the entry relay's node was slow to give the parent block, or never gave it. A listed builder's bid with a wrong gas limit was saved, and a valid lower bid got `outbid`.
Every relay that knew the parent then refused the proposer. Before Gloas such a bid would be served, and the proposer's node may drop it.

**Cause.** After 50 ms, an unknown parent passed every gas limit.

**Fix.** With no simulator, a bid waits for the parent's limit unless it has the registered limit itself. A valid block moves its limit by a step at most, so one that has reached the target is right whatever the parent had.
A relay whose nodes are late takes the limit from a rival auction on the same parent, or from a voter, so one that has lost its nodes still takes bids (`chain/terms/gaslimit.go`).

**Tests.** `TestWithNoSimulatorAGasLimitIsCheckedBeforeItsBidIsTaken` and `TestARivalAuctionOnAnUnknownRootHoldsNoBid`. On running relays, with every node 800 ms slow or with the entry relay's failing, the wrong bid now gets 400 and the valid one is served.

**Failed attempts.** A tester of this change (a model) showed two faults in its first version, on running relays.

- Each bid waited 2 s of its own, and held its sender's turn. A builder that also bid on a stray parent, whose block no node gave, got no bid saved on the true one. The wait now counts from the auction's opening: `TestBidsWaitForAParentsGasLimitOnlyInItsAuctionsFirstSecond`.
- Voters were asked 250 ms apart, so dead ones delayed each auction's first bid by 1.7 s. They are now asked 10 ms apart: `TestDeadVotersHardlyDelayAGasLimit`.

**Cost.** With no simulator, a bid that has not reached the registered limit waits for some relay's node, until its auction is a second old, and then gets `unavailable`. The bids that its sender has on other parents wait meanwhile.
With a simulator too, a bid gets `unavailable` if the proposer changes its gas limit during the auction and no node has given the parent after that second. Such a bid used to wait 2 s, with the same harm to its sender's others. No node can give the parent of a chain's first block, or one behind nine withheld payloads.
A block that jumps to the registered limit while the parent's is unknown is invalid, and may still be saved: see [D12](d12-failed-payment.md).

**Why the 503 stays.** Payload attributes do not carry the parent's gas limit, and a bid cannot vouch for it. With 60 million registered, a bid of 36,035,155 is right after a parent of 36,000,000 and wrong after one of 36,035,155, and until some node gives that block a relay hears the same in both runs.
Taking the bid is the bug above, and a final refusal would be false. So this is the designed refusal, and breaks no promise. [The manual](../../docs/dev/chain.md#gas-limits) states it.
`TestBidsWaitForAParentsGasLimitOnlyInItsAuctionsFirstSecond` and `TestAChangedGasLimitIsNotGuessedAt` show the 503, and that the same bid is taken once a node answers.
