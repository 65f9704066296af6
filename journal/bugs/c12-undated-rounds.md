# C12: rounds with no date had two winners

The wait for proof below was [taken out again](r2-undated-requests-wait.md).

**Found by** a tester of the core (a model).

**How it showed.** With no fault and rising bids, 259 of 769 rounds of requests with no `Date-Milliseconds` had two winners.

**Cause.** Such a request was answered at once from whatever had reached the relay.

**Fix.** A proposer's request with no date is answered as of the moment that the relay reads it, with the same proof as a dated one. **The rest has no fix.** Nothing
tells two relays that their requests belong to one round, and the winner must change at some moment, which two arrivals can straddle. P2 forces that change within 400 ms of a better bid. Coarser moments would make a split
rarer, and serve older bids. Refusing for a while around each change would help only rounds that are shorter than that while, and would refuse throughout a burst.

The case now splits 153 of 787 rounds, on busy cores with a new bid every 20 ms.

**Tests.** `TestAProposerThatGivesNoDateWaitsForProofOfThePresent`. `TestOneWinnerForARoundWithNoDate` is expected to fail.

**Failed attempts.** One was built: an undated request is answered as of the last multiple of 100 ms, and is refused for a guard time after a multiple at which the winner changed.
Two requests that arrive within the guard of each other then cannot get two winners. On five running relays on one machine, with a new best bid every 20 ms:

| Build | Rounds with two winners | Requests refused |
|---|---|---|
| As it is | 35 of 1,469 | 0 |
| Multiples of 100 ms, no guard | 21 of 1,535 | 0 |
| A guard of 10 ms | 5 of 1,465 | 3% |
| A guard of 50 ms | 0 of 1,497 | 22% |

The last passes the case, but only because its requests arrive close together. On Kestrel's links they arrive up to 90 ms apart. It also refuses proposers while nothing has failed, and 57 of 200 seeds of the simulator failed with it.
A proposer that is refused has no header, where now it has a valid one within P2. So it was not kept.

No design does much better. Let any two requests that arrive within `g` of each other count as a round, and let requests come all the time, as anyone may send them. Two answers with different winners must then be over `g` apart, and all between them refused,
whatever the relays tell each other and however long they wait. While bids rise, P2 forces a new winner about every 400 ms. So about `g` in 400 ms of requests must be refused, which is over a fifth for 90 ms, where one in 100 is allowed.

**Cost.** Such a request may now wait up to 180 ms for proof, and then gets 503.
