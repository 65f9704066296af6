# L8: verdicts said that the winner was beaten

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** A leader lowered its bid from 100 to 10. A later bid of 50 won, but had no `best_at_ms` and was `beaten_by` the 100.

**Cause.** Every fall was taken for a step of the clock, and `beaten_by` ignored time.

**Fix.** Falls from a replaceable bid are recorded, as are vacancies. `beaten_by` is the first better bid to lead since the bid last did, or else since it arrived.

**Cost.** Falls count towards the 1,024 leaders that are kept for a slot.

**Test.** `TestABidThatWasGoneBeatsNobody` fails without the fix.

**Second fix.** A tester (a model) showed the same with collateral, since a pledged bid was not recorded as a leader. It now is, as in `top_bid` (`TestABidThatFailsOnCollateralIsWithdrawnAndEndsThePrivilege`). So `beaten_by` may name a bid that later failed.
