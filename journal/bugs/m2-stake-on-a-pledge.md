# M2: stake was bid on a block that had not been simulated

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** An invalid block cost 0.4 ETH of stake, and stopped it for every builder.
- **Cause:** `isSecured` did not leave out blocks that pay the wallet.
- **Fix:** It does now, for both layouts.
- **Test:** `TestABidOfStakeNeverStandsOnCollateral`.
- **Cost:** Staked bids wait for the simulator. Relays of v0.6.0 still pledge them until they are upgraded.
