# L11: rbuilder counts each stored bid as an error

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** By rbuilder's source, it warns of every answer whose `message` it does not know. It goes on bidding.

**Cause.** The gateway sends `stored` in the form of a refusal.

**Open.** No fix has been tried. It must keep `reason`, which programs that follow v0.6.0 read.

**Test.** `TestAStoredBidGetsNoMessageThatRbuilderTakesForAnError` is expected to fail.
