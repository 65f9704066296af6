# Further roster changes forgot a leaver that had the last copies

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** Just after a change, the leaver went down and another voter lost its disk. `REPAIR` was rightly 1, yet two more changes took over. After the first, the data API gave 200 without the leaver's bids.
After the second, `REPAIR` was 0 and they got `unknown_bid`, while the leaver ran on its disk.

**Cause.** A change waited only for the last one's audit to end, and not for a silent leaver that the audit needed. And new or wiped voters know of no earlier roster, so they took their repair for whole.

**Fix.** While a leaver may have a last copy, voters back no file, and no living voter stands down. Dead voters still lose their seats.
Each inventory names the former rosters that its sender awaits, and a voter that does not know one of them waits too. Its refill does not end meanwhile, so if the sender falls silent, audits wait for that one.

**Tests.** `TestNoFileTakesOverWhileALeaverMayHaveTheLastCopies` and `TestVotersThatKnowOfNoLeaverWaitWhileAnotherAwaitsOne` fail without the fix.

**Failed attempts.** None.

**Cost.** If that leaver is gone for good, the next change needs `tollgate recover --without` first. An inventory has one more field. [One rule](n-unseated-knower.md) has since replaced that field and its test.
