# M14: a builder owed for a block that was never released

A tester (a model) found this after the fix of [M8](m8-stranded-lien.md), with unchanged relays and mock nodes.

- **Showed:** A proposer was delivered a valid block, and sent a failed pledge to a voter that was cut off. That voter's lien spread, and the account said `OWES`.
- **Cause:** Only that voter's memory could end a loser's lien.
- **Fix:** An inquiry also ends a lien if the records show another payload as delivered to its proposer.
- **Test:** `TestNothingIsOwedForALoserThatOnlyACutOffVoterWasSent`.
- **What is left:** A rival that was released but never imported has no record. The loser's lien then still needs that voter's memory.
