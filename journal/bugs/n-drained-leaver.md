# N14: a restored voter made every voter wait for a leaver that was long gone

**Found by** a tester of the fixes to repair (a model), on running relays. For a backup of the first roster it was a regression of [the fix for a late joiner](n-late-joiner.md).

**How it showed.** A voter was replaced, step 4 was met, and the other two restarted once. The third was then restored from an earlier backup. `REPAIR` stayed at 1 at all three,
though every bid read back. After a minute the status named the leaver, and `tollgate recover --without` ended the wait.

**Cause.** A voter kept only in memory that no bid depends on a former roster. So after a restart no peer could tell the restored one.

**Fix.** That of [N13](n-unseated-knower.md). A complete list on a peer's disk that lacks the roster is the proof, and the restored voter asks for it.

**Tests.** `TestAnOldBackupDoesNotMakeVotersWaitForADrainedLeaver`, now in the simulator, fails without the fix. On running relays `REPAIR` was still 1 after 40 s, and now returns to 0.

**Failed attempts.** None.

**Cost.** None beyond N13's.
