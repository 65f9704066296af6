# Slow beacon nodes were never sent the envelope

**Found by** a tester of the clients (a model).

**How it showed.** Every node took 0.55 s over each request, which counts as fit. Relays bid 0.4 ETH of stake, the block got every vote, and no envelope was sent.
The same happened to a late block if only the list of a committee took 1.1 s, though the pool showed the votes at once.

**Cause.** A look had one second for a chain of requests, and the next look began the chain again. The pool was asked last, with the time that was left.

**Fix.** In `chain/beacon`:

- A look has 5 s. After 1 s the next may start beside it, so a request that hangs still costs only a second.
- The pool is asked as well if a committee's size takes over 250 ms. The size is kept for the slot.
- A node that has just shown a block with the votes is sent the envelope at once. Giving it the block again took two more requests. A block without the votes is still given first, as is any block to a node not known to validate.

On running relays, with the block at 1.3 s, the first envelope was taken at 5.0 s with 0.55 s a request, and at 5.4 to 5.8 s with 0.7, 0.8 and 0.9 s. With slow committees it was taken at 3.2 s. Each case ran once.

**N30.** An envelope still took a node's header, block, header and votes in turn, so a block at 2.8 s missed the 6 s at nodes that took 0.9 s a request, and the stake paid one bid.
That node now gets its envelope. From Gloas on one that takes over 600 ms also counts as down, so no header is signed on its word. `TestANodeWithNoPeersOrTooSlowForAnEnvelopeIsNoPublisher` and
`TestASlowNodeGetsTheEnvelopeOfABlockThatOnlyJustGotTheVotes` cover both.

**Tests.** `TestASlowNodeGetsTheEnvelopeOfABlockWithTheVotes` and `TestOnlyAVotedBlockAtAValidatingNodeIsNotGivenAgain`. The simulator does not run this package.

**Failed attempts.** None.

**Cost.** A slow node can have five looks at a slot under way, each of which may ask for its pool. Nothing changes on a bid's path.
