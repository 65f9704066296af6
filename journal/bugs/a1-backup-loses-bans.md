# A1: a restored backup had no decisions about builders

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. After every relay was restored, a blocked builder could bid.

**Cause.** A snapshot was named by the last part of its path, so `builders/decisions` became `decisions`.

**Fix.** A snapshot keeps its path within the data folder, and fails for a database outside it. A start moves a stray `decisions` into place, so older backups restore whole.

**Test.** `TestANetworkIsRestoredFromBackupsThatWereMadeWhileItRan` compares the databases of each folder and its backup. `TestStrayDecisionsAreMovedButReplaceNone` has the move.

**Cost and what is left.** If v0.6.0 has already run on the restored folder, both databases exist. They are not merged, so the lost decisions must be made again.
