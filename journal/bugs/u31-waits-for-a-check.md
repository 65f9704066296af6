# A replacement could wait far over 2 s for its signature's check (fixed)

**Found by** a reader (a model), as a [lead](../leads.md). A limit of 2 s had since been added.

**How it showed.** On a fake clock, a stream's second replacement got `overloaded` after 3.9 s.

**Cause.** The 2 s began with a bid's own turn. Its wait behind the stream's earlier checks did not count, and each of those could take 2 s.

**Fix.** They count from the bid's arrival, less any time that its upload takes. Nothing else was tried.

**Cost.** A replacement that would have been checked late is refused, and must be sent again.

**Test.** `TestAReplacementsTwoSecondsIncludeItsWaitBehindAnEarlierCheck`.
