# V2: a gateway's `top_bid` went backwards, froze or was silent

**Found by** a tester of the gateway (a model), on running relays of 5c96102.

**How it showed.** With its first relay cut off from the others, the gateway sent 10, 30, 10 and then nothing. With its first key revoked it sent nothing at all.

**Cause.** A relay that could not serve replayed its last frame and kept the subscription, and the gateway judged a relay only by pings and bids. It used only its first key.

**Fix.** A relay that has been unable to serve for 500 ms closes the websocket, and refuses or ends a stream that has both hello flags. The gateway takes top bids from the first relay that accepts such a stream, on any key that can log in. It leaves a relay only once the next has accepted, and drops lower frames for a second after the change.

**Tests.** `TestARelayThatCannotServeEndsOnlyTheSubscriptionsThatCanMove`, `TestTopBidsGoOnWhenTheirRelayFails` and `TestTopBidsComeOnAnyKeyThatCanLogIn`. Each fails with its part of the fix taken out.

**Failed attempts.** None. Other streams stay open, since they may carry bids and the Go client does not reconnect.

**Cost.** A subscriber to the public websocket must reconnect after an outage.
