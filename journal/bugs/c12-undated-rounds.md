# C12: rounds with no date had two winners

**Found by** a tester of the core (a model).

**How it showed.** With no fault and rising bids, 259 of 769 rounds of requests with no `Date-Milliseconds` had two winners.

**Cause.** Such a request was answered at once from whatever had reached the relay.

**Fix.** A proposer's request with no date is answered as of the moment that the relay reads it, with the same proof as a dated one. **The rest has no fix.** Nothing
tells two relays that their requests belong to one round, and the winner must change at some moment, which two arrivals can straddle. P2 forces that change within 400 ms of a better bid. Coarser moments would make a split
rarer, and serve older bids. Refusing for a while around each change would help only rounds that are shorter than that while, and would refuse throughout a burst.

The case now splits 153 of 787 rounds, on busy cores with a new bid every 20 ms.

**Tests.** `TestAProposerThatGivesNoDateWaitsForProofOfThePresent`. `TestOneWinnerForARoundWithNoDate` is expected to fail.

**Failed attempts.** None.

**Cost.** Such a request may now wait up to 180 ms for proof, and then gets 503.
