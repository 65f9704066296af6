# L4: a gateway took a healthy relay for stalled

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** With a replaceable bid every 60 ms, `gateway status` failed, and bids went to farther relays.

**Cause.** Only `saved` and `outbid` counted as signs of life.

**Fix.** `stored`, `replaced` and `not_needed` count too, since each needs a quorum.

**Still open.** A beaten replaceable bid may rightly wait a second. If no other is answered meanwhile, the relay still looks stalled. To wait that second would slow every move away from a relay that has lost its peers. The relay should say that the bid waits, which has not been tried.

**Test.** `TestARelayThatStoresBidsHasNotStalled` fails without the fix. `TestARelayThatKeepsBeatenBidsWaitingHasNotStalled` is expected to fail.
