# V7: a gateway's `top_bid` fell when one relay's stream stalled

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** The connection that carried one relay's top bids stalled for 1.7 s during a burst. The subscriber was then sent 130 and 111, and that relay's whole backlog.

**Cause.** The merge took any new frame that arrived a second after the last one sent, as the first of a new auction. Relays skip different leaders, so a stalled stream has frames that look new.

**First fix.** The frame must also have come top at its relay a second after the last one did at its own (`gateway/topmerge.go`).

**That fix caused a bug,** which a tester of it (a model) showed on running relays. After a reconnect, the top bid of an auction that had opened meanwhile was never sent, since the frame kept its old time.
A relay is now the same source on every stream, and a frame counts as no older than its stream. The tester also showed a backlog that replayed a dead auction's higher bids. Those are now dropped if another relay has given them.

**Failed attempts.** Dropping a frame that rises from its relay's last was judged on paper. It misses a stall of an auction's first frame, and can freeze a new auction whose first frame was dropped.

**What both fixes left.** The rule compared two relays' clocks. One that was a second ahead, and also stalled, still replayed beaten bids.
A frame did not name its auction's attributes, so the gateway got just the same from a right clock and a new auction.

**Last fix.** A stream names each top bid's auction in a record before it, which older clients ignore. The gateway keeps the highest bid of each auction, and reads no clock.
It orders the auctions of one parent hash as relays move on to them, and shows the furthest.

**Tests.** `gateway/topmerge_test.go` plays each order of frames with clocks ahead and behind. `TestTopBidsFallForANewAuctionOnTheSameParentHash` uses real streams.

**Cost.** 117 more bytes with each top bid. If a stalled stream's first frames are of an auction that no other relay showed, that auction's true top is shown until the rest of the backlog comes.
