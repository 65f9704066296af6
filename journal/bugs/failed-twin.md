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

**What is left.** A relay that has yet to hear of a builder's first or raised collateral still answers at once. That needs the bid to fail within a link's time of that command, and was not tried.

**Tests.** `TestAFailedBidIsWithdrawnThoughOnlyAnotherRelayPledgedIt`, and `TestAFailureOfABidThatWasNotSecuredPutsNoCollateralOnHold` for what must not change.
