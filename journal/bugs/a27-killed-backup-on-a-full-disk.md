# A27: a killed backup kept a full disk from starting

**Found** by a tester, a model, on running relays. Every pack was deleted, but the backup's hard links kept the space.

**Cause.** They were removed only once the store had opened.

**Fix.** They are removed before each try to open it.

**Test.** `TestAStartRemovesAKilledBackupsLinksBeforeItNeedsRoom`.
