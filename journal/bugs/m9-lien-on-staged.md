# M9: a bid that was never pledged got a lien that nothing ended

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** After one restart, a raise that had passed but was beaten kept its builder's collateral on hold.
- **Cause:** A restarted relay cannot tell a staged copy from a pledge, so the claim named it. The rerun then found no pledged bid to run.
- **Fix:** The inquiry of [M8](m8-stranded-lien.md) runs any staged copy at the lien's value or more, and a pass ends the lien.
- **Tests:** `TestAnyGoodCopyEndsALienAndOnlyThePledgedOneForfeits` and `TestALienIsSettledFromDiskLongAfterItsSlot`.
- **Cost:** The lien is still taken, and lasts about 2 s.
- **A later find:** A tester (a model) showed the same hold for a raise that had failed. A block that does not show the raised payment was never pledged at that value, so its lien ends once the block has passed at any. See `TestAnyCopyAtALiensValueSpeaksForItsPayment`.
