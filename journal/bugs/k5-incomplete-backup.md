# K5: packs that a restored backup lacked counted as copies

**Found by** a tester of repair and seats (a model), on running relays of 5c96102.

**How it showed.** A voter was restored from a copy without its four oldest packs. `REPAIR` was 0 long before the scrub came by, and after the next wipe 9 to 12 of 20 old bids were lost.

**Cause.** Inventories came from the index alone, and the first scrub did not count as pending.

**Fix.** Each listing reads the last indexed byte of every pack that it names, and drops what is missing. In a folder that is in doubt, an `unchecked` file keeps repair pending until one scrub has read everything.

**Tests.** `TestAnAuditNoticesAMissingPackBeforeTheScrub` and `TestARestoredFolderIsPendingUntilItHasBeenRead`.

**Failed attempts.** None.

**Cost.** A listing decodes its entries and opens their packs. After a restore, `REPAIR` stays above 0 while the scrub runs at 16 MiB/s, which is over 4 hours for 250 GB.
