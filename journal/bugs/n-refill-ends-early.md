# A wiped disk could pass for one that had been refilled

**Found by** a developer (a model), in the code. A tester of the operator's tools (a model) showed (2) on running relays.

**How it showed.** A wiped voter that passes for whole lets audits do without a silent voter that has the last copies. With a wiped stand-in, 12 of 28 sampled bids got `unknown_bid` after the silent voter was replaced.

**Cause.** (1) The refill was first recorded on disk once repair ran, after the folder's doubt had been erased, and a failure to record it was ignored. A start that ended in between left a folder that looked intact.
(2) A wiped stand-in starts on a file that has it as a follower. A follower with no bids has nothing to refill, and it kept that verdict when it learned of its seat.

**Fix.** (1) A start records the refill before it erases the doubt, and waits for the disk if it must. (2) A refill that ended after a roster's first slot, but under another roster, is done again.

**Tests.** `TestAStartThatEndsBeforeRepairRunsLeavesTheDiskInDoubt` and `TestARefillUnderAnOutdatedRosterDoesNotCount`.

**Failed attempts.** None.

**Cost.** None.
