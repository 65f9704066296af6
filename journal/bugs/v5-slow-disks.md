# V5: status was green while slow disks stopped every bid

**Found by** a tester of the operator's pages (a model), in a browser, on running relays of 5c96102.

**How it showed.** With 8 s syncs everywhere, status said "Ready" for three slots, and then blamed no disk. With 2 s syncs at one relay, only its log knew.

**Cause.** No check looked at how long a write takes.

**Fix.** A voter times its synced writes, including those still under way, and reports `disk_slow` from one second. Its peers pass that on. A voter writes its seal every slot, so the problem shows and clears with no bids.

**Tests.** `TestASlowWriteShowsBeforeItEndsAndUntilAQuickOne`, and the row "this disk slow" of `TestEachFaultHasItsProblemsAndNoOthers`, which fails without the check.

**Failed attempts.** None.

**Cost.** Two short locks for each write.
