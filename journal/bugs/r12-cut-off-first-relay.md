# A gateway kept a relay that had lost its peers

**Found by** a tester of the clients (a model), on running relays. It was R12.

**How it showed.** A gateway's first relay was up, but cut off from the others. Bids took 475 ms, where they had taken 85.

**Cause.** The relay answered pings, so each bid waited 400 ms before it went to the next as well. The first relay's `unavailable` came after the bid had been saved, and nobody read it.

**Fix.** A stream learns from every answer (`gateway/tempo.go`). A relay has stalled if it has said neither `saved` nor `outbid` for longer than it usually takes to save a bid.
Its bids then go to one more relay, and later bids avoid it.

| Bids in a row after the cut, ms | First | Second | Third |
|---|---|---|---|
| Before | 575 | 580 | 175 |
| After | 386 | 226 | 178 |

Those are single runs. The first relay had taken 145 ms, which is one round trip to a quorum, and the second takes 175.

**Tests.** `TestBidsAvoidARelayThatHasLostItsPeers`, and `TestAGatewayGoesRoundARelayThatHasLostItsPeers` on running relays.

**Failed attempts.** Having the relay announce the cut was judged on paper. It knows only after 395 ms.

**Cost.** A bid that is slow for another reason, such as new blobs, may be uploaded twice. A stream that has yet to save a bid still waits 400 ms. A relay that stays cut off gets one bid every 3 s.
