# M17: a pledge was served that no voter could release

A tester (a model) read this in the code.

- **Showed:** In the simulator, a slot was sold, a builder pledged in the next, and a reorg gave the first to another proposer. That proposer was served a pledge of the same builder.
- **Cause:** A voter takes no lien on collateral that backs a later slot, but it did take the pledge.
- **Fix:** One test, `backsLater`, now guards both.
- **Test:** `TestASlotThatIsSoldAgainTakesNoPledgeOnceTheNextHasOne`.
- **Cost:** Such a bid waits for its simulation.
