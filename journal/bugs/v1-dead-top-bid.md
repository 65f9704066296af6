# V1: `top_bid` sent the bids of abandoned parents and finished slots

**Found by** testers of the core, of delivery and of the clients (models), on running relays of 5c96102.

**How it showed.** A subscriber that connected after a reorg, or five slots after the last bid, got a frame for an auction that getHeader refused.

**Cause.** A frame left the feed only for a better bid or a later slot. Nothing told the feed that an auction had gone.

**Fix.** The feed asks the snapshot from which headers are served before it sends each frame. A frame that was withheld is offered again within 50 ms of its auction being served, as after a second reorg.

**Tests.** `TestATopBidIsSentOnlyWhileItsAuctionIsServed`, which fails with the check taken out.

**Failed attempts.** None. An effect from the core was passed over, since a relay goes stale with no event.

**Cost.** One look at the snapshot for each frame. No frame comes after the last call for headers. A frame cannot be taken back, so a subscriber that had it before the reorg learns of that from its own node.
