# S6: after a start on busy cores, bids with blobs hung

**Found by** a tester of beacon nodes and starts (a model), on running relays of 5c96102. Two tests had met it before, and had been changed to step round it.

**How it showed.** Three relays restarted as an ordinary user on a busy core. A bid with blobs had no answer after 20 s, later bids from its address got 503, and status was 200 with no problem.

**Cause.** The library that checks blobs loaded at the lowest priority, which an ordinary user cannot raise again. The wait for it had no deadline.

**Fix.** It loads at the usual priority unless that can be raised again, and then has 10 s of idle time at most. A bid waits 12 s at most for the library and a core, and then gets `unavailable`.
Status lists `blobs_unchecked` once a bid has had to wait. The two tests have their blobs again.

**Tests.** `TestACheckGivesUpOnTheLibraryAndLeavesItLoadingAtTheUsualPriority` also runs as an ordinary user, and fails without the fix. `TestACheckGivesUpWaitingForACore`, `TestACheckGivesUpOnALastCoreThatIsStarved`, `TestABidWaitsOnceAndForASlotAtMostForItsBlobsCheck` and `TestABlobThatCouldNotBeCheckedIsNotCalledInvalid` cover the deadline.

The end-to-end tests of blobs and starts, and those that had stepped round this, also pass as the user `nobody`.

**Failed attempts.** A deadline of 8 s refused a bid that could still have won.

**Cost.** An ordinary user's relay spends 1.5 s of a core at its start in competition with its other work.
Loading cannot be skipped: with three relays and two busy loops on one core, the first bid with blobs was saved after 11 s, and the next in 30 ms. With 4 s slots that first bid misses its slot.
