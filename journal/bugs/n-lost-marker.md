# A table that lacked Pebble's marker file was refilled to a wrong count

**Found by** a tester of the operator's tools (a model), on running relays of 8308162.

**How it showed.** A backup was restored without `registrations/marker.manifest.*`. The relay was ready with `REPAIR` 0, and reported 1,567 validators where there were 1,564.

**Cause.** Pebble took the folder for a new database, and replayed the old log into it without the old tables. The log's summaries then counted records that were gone.

**Fix.** A folder that has logs or tables but no marker is corrupt, so it is set aside and refilled.

**Tests.** `TestADatabaseThatHasLostItsMarkerIsGivenUpWhole`, which failed before the fix.

**A sibling**, found by a tester of that change (a model): a manifest with a damaged end left the same wrong summaries, and a refill then passed over some records.
A table that has lost data now counts its records anew: `TestACopyWhoseManifestIsCutShortCountsOnlyWhatItHas`. It is not set aside, since a power cut can tear a manifest at every voter at once.

**Failed attempts.** None.

**Cost.** A damaged table reads all of its records as it opens.
