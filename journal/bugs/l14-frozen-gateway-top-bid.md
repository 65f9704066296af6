# L14: a gateway's `top_bid` stayed on a blocked builder's bid

**Found by** a tester (a model).

**How it showed.** A builder was blocked, and relays withdrew its bid. Its gateway's websocket stayed open with that bid as its last frame.

**Cause.** A gateway takes top bids on its builder's streams, and a blocked builder cannot log in. The websocket stayed open with no source at all. It did the same while every relay was down or cut off.

**Fix.** It closes once no relay has given top bids for 1 s, as a relay's own does after 500 ms (`internal/gateway/topsource.go`).

**Options not taken.** An empty frame would say that no bid is left, which the gateway does not know. The public websocket names no auction, so the merge could not follow a reorg.

**Cost.** A subscriber must reconnect after an outage of all of the gateway's relays.

**Tests.** `TestTopBidsCloseOnceNoRelayGivesThem`, and on running relays `TestAReplayLowersNothingAndABlockedBuildersBidMakesWay`. Both fail without the fix.
