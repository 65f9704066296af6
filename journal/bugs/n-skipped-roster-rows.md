# A relay that skipped a roster left acknowledged bids out of a query

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** A relay was away for three changes. For up to 200 ms after its return, `builder_blocks_received` gave `200 []` for a slot with acknowledged bids.

**Cause.** It held versions 1 and 4, took every slot before version 4 for version 1's, and asked only those voters.

**Fix.** A query goes to the roster before only if that is known to be the one that was replaced. Otherwise it goes to the newest, whose voters say what they lack.
A sibling was found by reading: the last roster's voters answered for it even if it still needed a leaver of its own. They now say so.

**Tests.** `TestARelayThatSkippedARosterDoesNotTakeTheOneBeforeForTheLast` and `TestTheLastRosterDoesNotAnswerForALeaverThatItStillNeeded` fail without the fix. The tester's case now passes on running relays.

**Failed attempts.** None.

**Cost.** A relay that missed the agreement needs every new voter's answer for old slots, until repair has ended.
