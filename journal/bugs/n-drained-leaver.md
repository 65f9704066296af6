# N14: a restored voter makes every voter wait for a leaver that is long gone

**Found by** a tester of the fixes to repair (a model), on running relays. For a backup of the first roster it is a regression of [the fix for a late joiner](n-late-joiner.md).

**How it showed.** A voter was replaced, step 4 was met, and the other two restarted once. The third was then restored from an earlier backup. `REPAIR` stayed at 1 at all three,
though every bid read back. After a minute the status named the leaver, and `tollgate recover --without` ended the wait.

**Cause.** A voter keeps only in memory that no bid depends on a former roster. So after a restart no peer can tell the restored one.

**Still open.** No fix has been tried. Keeping that word on disk should do. The earlier fix stays, since the bug that it ended lost bids.

**Tests.** `TestAnOldBackupDoesNotMakeVotersWaitForADrainedLeaver` is expected to fail. Its control, with no restart, passes.
