# H4: a hold outlasted the memory of its pledge

A model found this in the project's records.

- **Showed:** In the simulator, a valid block was sold, its entry relay died, and every voter restarted. The hold stayed.
- **Cause:** The rerun needed the pledged bid and its auction in memory.
- **Fix:** The inquiry of [M8](m8-stranded-lien.md). reth runs no block whose parent is over a few blocks old, so a relay first asks its simulators for the receipt of the payment. A success in that very block shows that the chain has it and that it paid. Otherwise the block is run, on the root that beacon nodes give.
- **Tests:** `TestALienIsSettledFromDiskLongAfterItsSlot` and `TestOnlyASuccessInTheVeryBlockShowsAPayment`. No real node has been asked for a receipt.
- **Not chosen:** Storing the bid's ID in the lien. That changes a format, and does nothing for the liens that are stored already.
- **What is left:** A copy of unknown origin that fails proves no debt, since it may be a stranger's, unless the verdict is from its execution (below), or on its payment and before Gloas. A failed receipt proves none either. Its hold stays, as it should if the block is invalid. So does that of a block which every disk has deleted.

## A debt after every relay has restarted

A tester (a model) had a pledged header served, restarted all three relays, and then signed. Simulators said "mismatched block state root" at each inquiry, and no debt was proved.

- **Fix:** A simulator checks a payload's hash before it executes it, and the hash covers the parent's root. So a verdict from execution is of the block that the builder signed, whichever copy was run. `Refusal.CondemnsEveryCopy` lists those verdicts. That order of checks was not tried on a real node.
- **Not chosen, again:** The ID in the lien. Here the lien is taken after the restart, and a disk does not show which copy was pledged.
- **Still left:** Any other verdict on a copy of unknown origin leaves the hold, and proves no debt.
- **Test:** `TestAVerdictOnTheBlockItselfProvesADebtWhicheverCopyWasRun`. The simulator's verdicts have other words, so it does not play this rule.
