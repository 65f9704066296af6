# E3: blocking a replaceable leader closed every stream

**Found by** a tester (a model), on v0.6.0. Streams closed with 1008 about 1.8 s early, though the next best bid was on sale 100 ms later.

**Cause.** A stream took every refusal but `unavailable` for the loss of its auction.

**Fix.** Only a refusal of the slot, parent or proposer ends a stream early. A refusal of the winner counts only at the last moment.

**Test.** "a blocked leader" and "a blocked winner" in `TestABidStreamSendsEachWinnerUpToOneMoment`.

**Cost.** If a blocked builder's firm bid stays the best, the proposer learns that only at the last moment. Each refused look until then counts as a refused header in the metrics.
