# A gateway's `top_bid` fell when one relay's stream stalled

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** The connection that carried one relay's top bids stalled for 1.7 s during a burst. The subscriber was then sent 130 and 111, and that relay's whole backlog.

**Cause.** The merge took any new frame that arrived a second after the last one sent, as the first of a new auction. Relays skip different leaders, so a stalled stream has frames that look new.

**Fix.** The frame must also have come top at its relay a second after the last one did at its own (`gateway/topmerge.go`).

**That fix caused a bug,** which a tester of it (a model) showed on running relays. After a reconnect, the top bid of an auction that had opened meanwhile was never sent, since the frame kept its old time.
A relay is now the same source on every stream, and a frame counts as no older than its stream. The tester also showed a backlog that replayed a dead auction's higher bids. Those are now dropped if another relay has given them.

**Tests.** `TestMergedTopBidsFallOnlyForANewAuction` has two stalls. `TestANewAuctionsTopBidOutlastsABrokenStream` failed before the second fix.

**Failed attempts.** Dropping a frame that rises from its relay's last was judged on paper. It misses a stall of an auction's first frame, and can freeze a new auction whose first frame was dropped.

**Still open (V7).** The rule compares two relays' clocks. One that is a second ahead, and also stalls, can still replay beaten bids: `TestAStalledStreamReplaysNothingThoughItsRelaysClockIsAhead`.
A frame does not name its auction's attributes, so the gateway gets just the same from a right clock and a new auction. Learning each clock's lead from earlier frames would narrow this, but was not built.
A backlog can also bring a dead auction's bid that the other relays skipped. The rest of that backlog corrects it.

**Cost.** A relay whose clock is behind is slower to show a new auction on the same parent hash, if it gave nothing for the old one.
