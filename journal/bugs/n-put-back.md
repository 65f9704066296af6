# An old folder that a peer recognised kept whole tables

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** A voter rebooted on a folder that had been set aside, and saw from a peer that it was old. Yet with another voter down, `REPAIR` was 0, and the data API gave 200 with an old fee recipient and without a delivered block.

**Cause.** The news took away only the voter's vote. It never reached the tables, repair, or the copy of the roster file's builders.

**Fix.** It reaches all three, and the tables and repair put it on disk before the vote's record, after which no peer would show it again. A read could also come before the news, so a voter's tables count only once the news can no longer come.

**Tests.** `TestAFolderThatPeersKnowToBeOldAnswersNoQuery` failed before the fix. `TestARestoredRelayDoesNotRepeatItsFilesEdits` has a case for the builders.

**Failed attempts.** None.

**Cost.** After a reboot, a voter's tables count only when it may vote again, which takes up to about a second. A restart from a checkpoint does not wait.
