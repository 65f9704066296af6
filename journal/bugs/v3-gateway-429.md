# V3: a gateway answered 429 for a bid that was saved

**Found by** a tester of repair and recovery (a model), on running relays of 5c96102.

**How it showed.** At its limit of memory the gateway evicted a body that a relay already had, and said `overloaded`. The bid was then read back whole.

**Cause.** The answer was whatever ended the wait. Nothing recorded which relays had taken the payload.

**Fix.** The gateway notes each relay that takes the payload, until that relay refuses it for good. If any is left, every refusal becomes `unavailable`, except those that say that the bid is beaten or invalid. No relay is given the payload once the builder has been refused.

**Tests.** `TestBodiesThatAwaitTheirAnswersAreBounded` demanded the 429 for a body that the relay had fetched, which was this bug. It now demands `unavailable` with the same cause, and fails without the fix.

**Failed attempts.** None.

**Cost.** One lock for each upload. A builder gets `unavailable` for some bids that were in fact not saved.
