# A Gloas block was called rejected, and then got its envelope

**Found by** a tester of delivery (a model), on running relays.

**How it showed.** The nodes held a block and had seen a rival. The proposer got `block_rejected`, which says that the payload stays private. The block got over 80% of the votes, and its envelope left at 3.5 s.

**Cause.** A refused envelope was answered as final, though each later sighting of the block tries again.

**Fix.** While an envelope is still of use, the answer is `unavailable` with the nodes' words. A payload that a quorum's nodes blame still gets `block_rejected`. When an envelope leaves is unchanged.

**Test.** `TestABlockIsNotCalledRejectedWhileItsEnvelopeMayFollow`.

**Failed attempts.** None.

**Cost.** A proposer whose block never gets the votes also hears 503, and may try again in vain.
