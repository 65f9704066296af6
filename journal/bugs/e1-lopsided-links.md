# E1: lopsided links gave two winners

**Found by** a tester (a model), on v0.6.0. With one region's links at 10 ms out and 150 back, 47 of 189 delayed rounds and 90 of 189 streamed ones had two winners. All clocks were right.

**Cause.** Network time took half of each round trip for the way back, so that relay ran 70 ms behind. It then took a right date for one that was ahead, and counted the timeout from its own time.

**Fix.** A sample is a range. A voter keeps its wall clock if most ranges allow it and no other reading fits more of them. A follower keeps its own if its best source's range allows it. Otherwise the estimate is as before.
A bare majority of ranges was considered and not built: far peers would then shield a wrong clock that near ones can expose.

**Tests.** `TestNoLinkMovesARightClock`, and "a relay that is behind" in `TestAHeaderIsHeldUntilOneMomentWithinTheCallersTime`. Both failed first.

**Cost.** A clock that is wrong by less than the trip to its nearest voter is no longer corrected. That made its relay take right dates for wrong ones, and name other winners, until [every date was made to bind](../every-date-binds.md).
