# M10: a simulator that had not scheduled Gloas was called ready

**Found by a model tester.** By reth's source, 2.7.0 to 2.12.1 serve V6 but lack mainnet's date. With such a mock, status named no problem, and bids got 503 from the fork on.

**Cause.** The schedule was read only for a fork with no method of its own.

**Fix.** It is read for every fork after Electra. The method stands in only for a node that does not serve `eth_config`.

**Test.** `TestANodeWithGloassMethodMustHaveItsDateToo`.

**Cost.** In Fulu and Gloas a simulation now and then waits for an `eth_config` call, as it already did in Heze.
