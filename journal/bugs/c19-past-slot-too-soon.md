# C19: a bid got `past_slot` before any node had announced a later slot

**Found by** the independent check (a model), in 2 of 4 runs with pauses alone. It came with the serving of proposers that reorg a late block.

**Cause.** A relay that was paused saw the slot's block late, and opened the next slot's auction by itself. Admission took any later auction for a node's announcement.

**Fix.** At first the next slot's auction counted only if one of the relay's own nodes had announced it. Then relays [stopped opening auctions by themselves](c20-repeated-attributes.md), and that rule went too.
