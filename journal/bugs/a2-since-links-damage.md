# A2: a backup took over an earlier one's damage

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. One bit was flipped in a backup. The next, made with `--since`, reported success and lacked an acknowledged bid.

**Cause.** A pack was linked by its name and size. No pack was ever compared with the index, so damage on the live disk and deletions by retention went unnoticed too.

**Fix.** The backup's own index now says which packs to copy, and each is read against it. An earlier pack that fails is copied anew, and a live one that fails ends the backup with an error. Hard links keep the packs from retention until they are copied.

**Test.** `TestAnEarlierBackupsDamageIsNotTakenOver`, `TestABackupOfADamagedDiskFails` and `TestRetentionTakesNothingFromABackupThatHasBegun`.

**Cost and what is left.** `--since` reads all of the earlier backup, at full speed. A damaged disk cannot be backed up until its scrub has dropped the bid. Damage in a slot that has only staged bids is tolerated, since no scrub would ever clear it.
