# X2: a request that came late could get another winner

**Found by** a reader (a model), in the records of [starved relays](s10-collapse.md). `TestFaults` had shown two winners once, and the checker was then changed to skip requests that were written late.

**Cause.** A date over 150 ms old was taken for a wrong clock, so one whose winner was gone was answered as of now.

**Fix.** [Every date binds](../every-date-binds.md), which has the cost. The checker again judges requests however late they were written.

**Tests.** `TestARequestThatComesLateGetsNoOtherWinner` and `TestOneWinnerWhereExchangesSayLittleOfTheTime`. Both failed first. The tests of when a date was blamed on a clock went with that rule.
