# M2: stake was bid on a block that had not been simulated

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** An invalid block cost 0.4 ETH of stake, and stopped it for every builder.
- **Cause:** `isSecured` did not leave out blocks that pay the wallet.
- **Fix:** It does now, for both layouts.
- **Test:** `TestABidOfStakeNeverStandsOnCollateral`.
- **Cost:** Staked bids wait for the simulator.

**Beside v0.6.0.** Two testers (models) saw upgraded relays sign the staked bids that v0.6.0 had pledged. `Grounds` now bars those, and voters pass them over until they have passed.
With two of five relays on v0.6.0, the other three signed 159 such bids in three slots before, and none after. No date had two winners. A date that the old voters carry for the pledge is refused, as 12 requests were. v0.6.0 itself still signs them.
`TestAPledgeOfStakeIsPassedOverUntilItHasPassed` fails without the rule.
