# K7: a wiped voter that was still starting reported no pending repair

**Found by** a tester of storage (a model), on running relays of 5c96102.

**How it showed.** A wiped voter waited for its beacon node. `repair_pending` was 0 at all three relays, the next was wiped, and 7 to 15 of 27 bids were lost.

**Cause.** Status returned before it had set the count. The other voters counted nothing until a voter had been away for a minute.

**Fix.** A relay that is starting reports 1. Voters count a silent voter until its copies have been replaced.

**Tests.** `TestARelayReportsOnItselfFromBeforeItStartsUntilItStops` and `TestASilentVoterIsPendingUntilItsCopiesAreReplaced`.

**Failed attempts.** None.

**Cost.** `REPAIR` is above 0 from a few seconds after a voter falls silent until a minute has passed and its copies are replaced.
