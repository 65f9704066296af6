# A manifest that was cut between two records lost a flush unseen

**Found by** a tester of the tables (a model), who read it in the code. The case on running relays is by a tester of the operator's tools (a model).

**How it showed.** A voter's `registrations/MANIFEST-*` lost its last record, as on a disk that drops a synced write. The voter started without the records of one flush, and its copy still counted as whole. With `REPAIR` 0 it reported 3,072 validators where there were 3,064.

**Cause.** Such a manifest reads to its end, so [the check for a torn one](n-log-bit.md) passed. The newest log still had the right tally. The index of bids had no check of its manifest at all.

**Fix.** After each sync of a manifest, its name and length are written to `tally.manifest`. A manifest with fewer readable bytes counts as damage, in the tables and in the index of bids.

**Tests.** `TestAManifestThatIsCutAnywhereIsDamage` cuts at every length, and fails without the fix. The tester's case now passes.

**Failed attempts.** None. Comparing the records with their summaries was passed over: it reads a whole table at each start, and misses a bucket that is lost with its summary.

**Cost.** One small unsynced write for each flush or compaction, and a file that earlier releases ignore. After a power loss the file may be behind, as the tally may.
