# stake 10: a builder that serves between two pages never enters the books (fixed)

**Found by** a tester (a model). On running relays the members moved twice while finality stalled.

**Cause.** A page took its builders from the present roster and the pages beside it.

**Fix.** It takes them from [the stake's history](../stake-history.md).

**Cost.** None.

**Test.** `TestABuilderThatServesBetweenTwoPagesIsInTheBooks`.
