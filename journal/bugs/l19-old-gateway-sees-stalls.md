# L19: a v0.6.0 gateway takes an upgraded relay for stalled

Found by a developer (a model), on running relays and gateways of both releases.

**How it showed.** Under 50 beaten bids a second with no root, the gateway blamed a healthy relay at 24 of 40 looks, was not ready at 8, and sent 11 of 20 bids to a second relay.
Beside v0.6.0's relays those were 1, 0 and 1. Every answer was true, and the next best bid was saved in 49 ms. A new gateway beside old relays had no such trouble.

**Cause.** That gateway counts only `saved` and `outbid` as signs of life, and an unread bid now gets [`not_needed`](c7-false-outbid.md).

**Failed attempt.** A relay told such a gateway `outbid` with the root, as v0.6.0 did. Its status was then right at all 40 looks. But a tester (a model) saw it call 16 to 19 of 25 bids on another root `outbid`, which is worse, so that was undone.

**Second failed attempt.** The relay asked such a gateway for each beaten payload, and so could say `outbid` truly. The stall no longer showed, but `TestABeatenBidIsNeverUploaded` failed. That is [L18](l18-beaten-uploads.md) again, which cost proposers their best bid.

**Judged on paper.** Answering at once, with no wait for a quorum's news, would help only a gateway whose round trip is shorter than the time between its bids. A bid on a root that is announced a moment later would no longer be saved.

**Tests.** `TestNotEvenAnEarlierGatewayIsToldOutbidOfAnUnreadBid` keeps the answer true. `TestBeatenBidsDoNotMakeARelayLookStalledToAnEarlierGateway` judges a relay by that gateway's rule, and is expected to fail.
Its first form demanded `outbid` of the same answer that had to be `not_needed`, so it could never have passed.

**Ended by the order of upgrades, and not by a change of code.** The changelog has v0.6.0's gateways upgraded before the relays change over. One that is not still behaves as above. The half of the test that expected that is deleted.
