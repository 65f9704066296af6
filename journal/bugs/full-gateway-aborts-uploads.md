# A full gateway aborted the very bids that its relay asked for (fixed)

**Found by** a tester (a model), on running relays. One builder sent 450 bids of 1.5 MB a second over TCP. Three or four of 1,350 were stored, and the served bid was 2 s old.

**Cause.** Waiting bids filled the gateway's memory, and a bid that a relay asked for then needed as much again. A whole body was charged twice for the same bytes.

**Fix.** A whole body is charged once. Blocks that are hydrated on demand have a bound of their own, which waiting bids cannot use.

**Test.** `TestAFullGatewayStillUploadsTheBidsThatItHolds`.
