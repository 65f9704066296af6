# M7: a bid that was marked pessimistic was pledged

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** A bid with the TCP flag `pessimistic` was served before its verdict, and its failure put the collateral on hold.
- **Cause:** The gateway dropped the flag. Nothing read helix's header `x-pessimistic` either.
- **Fix:** Both reach validation, through a new flag of the builders' stream, which a relay offers in its welcome.
- **Tests:** `TestEveryWayInSaysWhetherABidIsPessimistic`, `TestAPessimisticBidNeverStandsOnCollateral` and `TestAPessimisticBidGoesToNoRelayThatMightPledgeIt`.
- **Cost:** A new gateway answers a listed builder's pessimistic bid with `unavailable` while all its relays run v0.6.0. No signature covers the wish, so a copy that is sent without it can be pledged.
