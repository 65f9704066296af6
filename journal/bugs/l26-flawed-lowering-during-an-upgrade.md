# L26: a gateway kept a flawed lowering from its upgraded relay

**Found by** a tester (a model), on running relays of both releases.

**How it showed.** A gateway's first relay ran v0.6.0, and its second was upgraded. A lower bid of a type that is not offered got 400 in 1 ms, and the higher stayed on sale.

**Cause.** Only an upgraded relay [takes such a bid's trace](m25-held-to-a-lowered-bid.md), and the gateway did not choose by that.

**Fix.** It does. If it has a stream to no upgraded relay, the bid lowers nothing, as in v0.6.0.
A silent one counts as none. At first it did not, and a tester (a model) saw every flawed bid wait 6 s for a 503.

**Test.** `TestALowerBidThatTheGatewayRefusesGoesToAnUpgradedRelay` fails without the fix.
