# T13: a cut-off relay gave a final 403 from its stale list

**Found by** the tester of repair and gateways (a model), on running relays of 5c96102.

**How it showed.** A builder's cap was raised while its gateway's first relay was cut off. That relay said `builder_not_allowed`, so the gateway never tried the next.

**Cause.** A bid was judged by the local list, whatever its age.

**Fix.** A refusal that rests on the list becomes `unavailable` if the relay is not ready, or has failed for 2 s to read a quorum's list.

**Test.** `TestARelayThatHearsNoQuorumJudgesNoBid`.

**Failed attempts.** None.

**Cost.** None.
