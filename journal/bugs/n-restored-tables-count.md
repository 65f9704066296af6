# A restored folder's tables counted as whole after a failed start, or without `rosters.json`

**Found by** a tester of the fixes to the tables (a model), on running relays.

**How it showed.** A voter was restored from an old copy while another was down. After one start that exited early, or with `rosters.json` deleted, the data API gave 200 with an old fee recipient, and without a delivered block.

**Cause.** The folder was sealed as trusted before the tables had noted the doubt, and a folder with no rosters reported no doubt.

**Fix.** Any doubt is written to a file before the seal. The file is removed once every table has opened.

**Test.** `TestTablesAreDoubtedUntilTheyHaveBeenTold`.

**Failed attempts.** None.

**Cost.** None.
