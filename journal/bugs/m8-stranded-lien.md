# M8: a cut-off voter left a valid block's collateral on hold

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** A voter that was cut off got the signed block and wrote a lien. The block had passed elsewhere, and the hold never ended.
- **Cause:** Only the voter that took a lien could end it, and only from its memory. Gossip drops a beaten bid, so it never heard of the pass.
- **Fix:** Every relay inquires into every lien on its list, from its disk, for as long as the lien stands (`core/collateral/inquiry.go`). A copy that is marked valid ends it. This replaces the rerun from memory, and also settles the liens that v0.6.0 stored.
- **Tests:** `TestALienThatACutOffVoterTookEndsIfItsBlockHasPassed` in the simulator, and `TestAnyGoodCopyEndsALienAndOnlyThePledgedOneForfeits`.
- **Cost:** While a lien stands, each holder reads the block and calls its simulators once a slot at first, and in the end once in 32 slots.
