# A block was called rejected, and then broadcast

**Found by** a tester of clients (a model).

**How it showed.** The relay's own node took 1.5 s over a block, and the others lagged. The proposer got `block_rejected`, and half a second later the block was public.

**Cause.** A quorum's rejections were final while a node still had the block in hand.

**Fix.** They are final only once every relay that was asked has answered, and none says that its nodes still have the block. A builder's suspension does not wait for
that.

**Tests.** `TestABlockIsNotCalledRejectedWhileANodeHasItInHand`. `TestVerdicts` now has the relay's own node answer its second try.

**Failed attempts.** The first fix stopped trying while it waited, so one dead peer ended the tries at nodes that only lagged.
`TestASilentPeerDoesNotEndTheTriesAtARejectedBlock` covers that.

**Cost.** If a relay that was asked stays silent, an invalid block gets `unavailable` after 3 s. A relay cannot know of a slow node that another relay asked.
