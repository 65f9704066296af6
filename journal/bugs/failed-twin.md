# A failed bid was served after its builder was told (fixed)

**Found by** a tester (a model), on [running relays](../last-check-bid-path.md) at 78d699c4. It broke P9's 400 ms. No loss went beyond the collateral.

**How it showed.** One invalid bid went to three relays. One pledged it, and had a slow simulator. Another failed it first, and answered `simulation_failed` with no withdrawal.
Every relay then served the bid, for dates up to 1.2 s after that answer.

**Cause.** A relay withdrew a bid that failed only if it counted that bid as secured itself, or already had another relay's pledge of it. Two relays can differ on the first, and the second comes a link late.

| Why the relays differed | Trials that broke P9, before | After |
|---|---|---|
| The twins left just as a hold ended, and one relay had yet to hear of that | 4 of 4 | 0 of 4 |
| One twin was sent as pessimistic | 7 of 7 | 0 of 7 |
| They did not differ (the control) | 0 of 4 | |

| Option | Result |
|---|---|
| Wait for a quorum's news, and look for a pledge again | Not built. The other relay may pledge it later still |
| Withdraw every listed builder's failed bid | Not built. It would give lanes to networks that have no collateral, and make each such answer wait for a quorum |
| Withdraw it if it is within any collateral that its builder has had, and is not staked (chosen) | The collateral still goes on hold only for a bid that is known to be secured |

**The price.** Such a failure is answered a round trip later, in about 130 ms where it took 15. Like any withdrawal of a pledge, it ends the builder's other firm pledges on that parent until they pass, or its earlier replaceable bids.

**What was left,** [until level 9](dates-3-failed-twin-with-another-sequence.md). A relay that had yet to hear of a builder's first or raised collateral still answered at once. That broke P9, as [a later tester](../last-check.md) showed on running relays at c0213ff8.

| When the twins left | Trials that broke P9 |
|---|---|
| While the command ran, and only the pledging relay had its news | 7 of 7, for dates up to 1.17 s after the answer |
| After it returned, as a cut that had kept its news from the other relay ended | 1 of 1, and 0 of 3 from 150 ms later |
| After it returned, as a pause of the other relay ended | 0 of 4 |
| After it returned, with no fault (the control) | 0 of 4 |

**Tests.** `TestAFailedBidIsWithdrawnThoughOnlyAnotherRelayPledgedIt`, and `TestAFailureOfABidThatWasNotSecuredPutsNoCollateralOnHold` for what must not change.
