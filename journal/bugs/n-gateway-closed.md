# A gateway answered `auction_closed` for the bid that won

**Found by** a tester of the clients (a model), on running relays of 5c96102.

**How it showed.** The link to the first relay went silent after the upload. That relay saved the bid, the proposer signed it, and the second relay's `auction_closed` became the answer.

**Cause.** Any final refusal outranked `unavailable`, and a silent relay was given up with no record that it had the payload.

**Fix.** That of [V3](v3-gateway-429.md).

**Tests.** `TestABidThatARelayMayHaveSavedGetsNoFinalRefusal`, which fails without the fix.

**Failed attempts.** None.

**Cost.** As for V3.
