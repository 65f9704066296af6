# A1: a restored backup had no decisions about builders

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. After every relay was restored, a blocked builder could bid.

**Cause.** A snapshot was named by the last part of its path, so `builders/decisions` became `decisions`.

**Fix.** A snapshot keeps its path within the data folder, and fails for a database outside it. A start takes in the records of a stray `decisions`, so older backups restore whole. A decision that has been made since the restore stands.

**Test.** `TestANetworkIsRestoredFromBackupsThatWereMadeWhileItRan` compares the databases of each folder and its backup. `TestABackupsStrayDecisionsAreAdoptedButUndoNone` has the older backups.

**Failed attempt.** The first fix moved the folder into place. A second tester showed that this did nothing if v0.6.0 had already run on the restored folder.
