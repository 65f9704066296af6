# M5: a builder was said to owe for a valid block

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** A delivered block touched the simulator's blacklist, and its account said `OWES`.
- **Cause:** Any forfeit with the block's hash proved a debt.
- **Fix:** A verdict on a blacklist, the wanted gas limit or the blobs proves none. One on the payment proves none for a lower value. Stored forfeits are weighed by their notes, so old false debts end too.
- **Test:** `TestADebtNeedsAVerdictThatTheBlockFailedItsProposer`.
- **Cost:** The hold stays, and an operator must look at the chain.

That left a simulator with a wrong state, or a policy in other words. Two rules now cover those, whatever the words.
A voter notes on the list that nodes have imported a lien's block, after which only a verdict on its payment proves a debt. And the [payment's receipt](h4-hold-after-restarts.md) ends the lien outright.
The account can still say `OWES` until the first inquiry after the import. The tests are `TestOnlyAVerdictOnItsPaymentMakesADebtOfAnImportedBlock` and `TestNoSimulatorsWordMakesADebtOfAnImportedBlockThatPays`.
