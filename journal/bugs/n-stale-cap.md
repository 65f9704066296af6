# A relay that was back from a cut signed bids on a stale payment cap

**Found by** a tester of the core (a model), on running relays.

**How it showed.** For up to 0.6 s after a cut or a restart, a relay stated an `execution_payment` over the proposer's confirmed cap, or far under a raised one.

**Cause.** Gossip made the relay fresh for headers before its table of preferences had caught up, and only bids that entered there waited for a quorum's copy.

**Fix.** A Gloas bid is signed only on a quorum read that began in the last second. Around each slot's start a relay reads ahead, so that no proposer waits.

**Tests.** `TestARelayThatMissedAPaymentCapSignsNoBidOverIt`, on running relays.

**Failed attempts.** Two were judged on paper. A read for each request adds a round trip to every header. A read only after the relay has been stale misses a cut that is
too short to make it so.

**Cost.** About three reads of a quorum a second at each relay, for two thirds of each Gloas slot. An earlier request waits for one. A cap may still take a second to count.
