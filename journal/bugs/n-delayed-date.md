# With `headerDelay`, a clock that was slightly ahead gave two winners

**Found by** a tester of the core (a model), on running relays of 5c96102.

**How it showed.** A proposer whose clock was 40 ms ahead asked two relays with one date, and got different winners in 3 slots of 3.

**Cause.** A date that was at all ahead was replaced by the relay's own time, so each relay chose its own moment.

**Fix.** A date is kept while it is within the 50 ms that binds a relay.

**Tests.** The row "a clock just ahead" of `TestAHeaderIsHeldUntilOneMomentWithinTheCallersTime`, which failed before the fix.

**Failed attempts.** None.

**Cost.** Such a proposer has up to 50 ms less of the 200 ms that are left for the reply.

This rule has since been replaced: [every date binds](../every-date-binds.md).
