# M3: a failed block was served under a later sequence

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** It was served for 900 ms after its builder was told.
- **Cause:** The cut named one sequence, and headers and voters looked only at bans.
- **Fix:** One rule, `delivery.WhyNotSell`, refuses headers and picks cuts. It covers bans, suspicion, and pledges that are forfeited or beyond their collateral. A forfeit now also takes effect again after `reinstate`.
- **Test:** `TestAPledgeIsSoldOnlyWhileCollateralCoversIt`, and in the simulator `TestAPledgeThatMayNoLongerBeSoldGivesWayToTheNextBest`. The checker `P7-stands` now lets a suspect's replaceable bid be cut. Before, the relay refused that header outside the simulator.
- **Cost:** A request gets 503 between the forfeit and the cut. A suspect that is cleared must bid again. [M15](m15-suspect-at-a-change.md) and [M16](m16-unpayable-leader.md) extend the rule.
