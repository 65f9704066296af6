# Voters with intact disks could not trace the past

**Found by** a tester of [the fix for N13](n-unseated-knower.md) (a model), on running relays. It was a regression of that fix.

**How it showed.** A voter and a follower missed a change, and the other voters were down by the takeover. The one that returned and the joiner served, but `REPAIR` stayed at 1 and old received bids got 503.

**Cause.** Only a relay that had seen the agreement knew which seating a file had replaced, and neither of those two had.

**Fix.** Word of a roster also names the one that it replaced, and `rosters.json` keeps that.

**Tests.** `TestWordOfARosterSaysWhichOneItReplaced` fails without the fix. The tester's case now passes on running relays.

**Failed attempts.** None.

**Cost.** One more field in `InForce`, and in a record.
