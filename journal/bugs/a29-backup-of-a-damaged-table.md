# A29: a backup copied a damaged table, and reported success

**Found** by an independent tester, a model, on unchanged relays of c3ed6385. One bit was bad in a running relay's table. A network that was restored from that backup alone had 0 of 64 registrations, or 0 of 6 delivered rows.

**Cause.** The command checked only packs.

**Fix.** It opens its copy of each database, and reads every key. Pebble takes damage in a log for that log's end, so a snapshot also gets the count of its commits, as a live folder has.

**Tests.** `TestADamagedTableFailsTheBackup` failed before the fix, for a table and for a log. The tester's `rotten-backup` shows it on running relays.

**Cost.** One more read of the databases, from the backup's disk.

**The first fix missed filters.** A second tester, a model, put the bad bit in a filter of the registrations, which no scan reads. The backup passed, and the restore again had none.
The command now checks every block's checksum too. The scrub and the healer do so for a database that has filters. `TestADamagedFilterIsFoundAndGivenUp` failed before that.
