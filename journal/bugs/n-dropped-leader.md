# A verdict said that a dropped leader never led

**Found by** a tester (a model), in the code.

**How it showed.** Past 1,024 leaders in a slot, a bid that had led was `ranked` and had no `best_at_ms`.

**Cause.** Each further leader overwrote the last, and nothing noted that.

**Fix.** In such an auction only the leaders that were kept are ranked.

**Test.** `TestALeaderThatWasNotKeptIsNotRanked` fails without the fix.
