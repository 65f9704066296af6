# A30: a backup left out sales, evidence and the slots' records

**Found** by a tester, a model, in the code. A test of the command's package then showed the three folders missing.

**Cause.** A backup had the data folder's own files, its databases and its packs. `sales`, `evidence` and `slots` are none of those. So a restore lost every slot's story, and any sale that still waited for its row.

**Fix.** They are copied, before the tables. To copy every other folder was not chosen, since that would take in `lost+found`, databases that were set aside, and backups that are kept there.

**Tests.** `TestABackupHasTheFoldersThatAreNoDatabases` failed before the fix. `TestANetworkIsRestoredFromBackupsThatWereMadeWhileItRan` now demands each folder that a relay had, so a later one cannot be forgotten.
