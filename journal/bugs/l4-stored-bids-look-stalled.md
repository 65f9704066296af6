# L4: a gateway took a healthy relay for stalled

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** With a replaceable bid every 60 ms, `gateway status` failed, and bids went to farther relays.

**Cause.** Only `saved` and `outbid` counted as signs of life.

**Fix.** `stored`, `replaced` and `not_needed` count too, since each needs a quorum.

That left beaten replaceable bids, which may rightly wait a second. To wait that second would slow every move away from a relay that has lost its peers.
So while only replaceable bids wait, the gateway asks a quiet relay for its status, and a 200 counts for up to 1.4 s. That needs nothing new of a relay.

**Cost.** Up to ten status requests a second. With only replaceable bids, a relay that is cut off is left 400 ms after its status fails.

**Tests.** `TestARelayThatStoresBidsHasNotStalled` and `TestARelayThatKeepsBeatenBidsWaitingHasNotStalled` fail without the fixes. The second's relay now has a status, and `TestARelayThatKeepsBidsWaitingOutOfServiceHasStalled` is its other side.
