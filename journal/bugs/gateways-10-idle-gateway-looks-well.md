# An idle gateway with no working relay looked well (fixed)

**Found by** a tester (a model), on running relays at 1dbe5a1b. `gateway status` exited 0 while the only relay was cut off or frozen.

**Cause.** The status went by the last bids' answers, and by a ping that it did not wait for.

**Fix.** `/status` and `/metrics` wait for a new ping, and ask each relay for its own status. That costs a round trip, or a second if a relay is silent.

**Test.** `TestAnIdleGatewayKnowsThatItsRelayDoesNotWork`.
