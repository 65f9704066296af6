# L6: a far relay brings replaced bids back to a gateway's top bid

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** Bids of 100, 201, 102 and 203 were shown as 100, 201, 102, 201, 203.

**Cause.** A far relay's late frames are taken for news.

**Open.** No fix has been built. To drop every bid that was shown before would also drop a true fall back to an earlier bid.

**Test.** `TestAFarRelayBringsNoReplacedBidBack` is expected to fail.
