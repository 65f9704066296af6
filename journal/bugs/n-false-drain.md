# A voter that skipped a roster called the wrong one drained

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** Version 3 replaced a voter that went down just then. Another voter was restored from a backup of version 1. `REPAIR` fell to 0, and 7 to 14 of 24 acknowledged bids got `unknown_bid`.

**Cause.** Voters named a former roster by its last slot. The restored one took version 1 to have ended where version 2 did, drained that, and told the others so.

**Fix.** That of [N13](n-unseated-knower.md). A relay that did not see one roster replace another has not traced the past, and can call nothing drained.

**Tests.** `TestAVoterThatSkippedARosterDoesNotCallItDrained` fails without the fix. The tester's case now passes on running relays.

**Failed attempts.** None.

**Cost.** None beyond N13's.
