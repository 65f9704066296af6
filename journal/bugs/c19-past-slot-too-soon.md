# C19: a bid got `past_slot` before any node had announced a later slot

**Found by** the independent check (a model), in 2 of 4 runs with pauses alone. It came with the serving of proposers that reorg a late block.

**Cause.** A relay that was paused sees the slot's block late, and opens the next slot's auction by itself. Admission took any later auction for a node's announcement.

**Fix.** In Gloas the next slot's auction counts only if one of the relay's own nodes has announced it. Otherwise the answer is `auction_closed`. Marking such auctions in gossip would have made their identity depend on who opened them.

**Test.** `TestASlotIsPastOnlyOnceANodeHasAnnouncedALaterOne`.
