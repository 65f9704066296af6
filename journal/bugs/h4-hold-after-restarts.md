# H4: a hold outlasted the memory of its pledge

A model found this in the project's records.

- **Showed:** In the simulator, a valid block was sold, its entry relay died, and every voter restarted. The hold stayed.
- **Cause:** The rerun needed the pledged bid and its auction in memory.
- **Fix:** The inquiry of [M8](m8-stranded-lien.md). reth runs no block whose parent is over a few blocks old, so a relay first asks its simulators for the receipt of the payment. A success in that very block shows that the chain has it and that it paid. Otherwise the block is run, on the root that beacon nodes give.
- **Tests:** `TestALienIsSettledFromDiskLongAfterItsSlot` and `TestOnlyASuccessInTheVeryBlockShowsAPayment`. No real node has been asked for a receipt.
- **Not chosen:** Storing the bid's ID in the lien. That changes a format, and does nothing for the liens that are stored already.
- **What is left:** A copy of unknown origin that fails proves no debt, since it may be a stranger's, unless the verdict is on its payment and before Gloas. A failed receipt proves none either. Its hold stays, as it should if the block is invalid. So does that of a block which every disk has deleted.
