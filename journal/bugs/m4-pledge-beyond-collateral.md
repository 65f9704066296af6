# M4: a pledge was served beyond lowered collateral

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** A pledge of 1.5 ETH was served for 500 ms after its collateral fell to 0.1 ETH.
- **Cause:** Collateral was checked only when a pledge was stored.
- **Fix:** The rule of [M3](m3-failed-block-still-served.md).
- **Test:** `TestAPledgeIsSoldOnlyWhileCollateralCoversIt`, and in the simulator `TestAPledgeThatMayNoLongerBeSoldGivesWayToTheNextBest`.
- **Cost:** As for M3.
