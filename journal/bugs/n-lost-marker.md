# A table that lacked Pebble's marker file was refilled to a wrong count

**Found by** a tester of the operator's tools (a model), on running relays of 8308162.

**How it showed.** A backup was restored without `registrations/marker.manifest.*`. The relay was ready with `REPAIR` 0, and reported 1,567 validators where there were 1,564.

**Cause.** Pebble took the folder for a new database, and replayed the old log into it without the old tables. The log's summaries then counted records that were gone.

**Fix.** A folder that has logs or tables but no marker is corrupt, so it is set aside and refilled.

**Tests.** `TestADatabaseThatHasLostItsMarkerIsGivenUpWhole`, which failed before the fix.

**Failed attempts.** None.

**Cost.** None that was measured.
