# A clock that the links hid let bids in late, and payloads out early

**Found by** a tester (a model), on running relays. It came with the fix of [E1](e1-lopsided-links.md), and was never released.

**How it showed.** One voter of five was 70 ms slow, on links of 160 ms there and back. It acknowledged 9 of 9 bids sent 30 ms after `close_at`. One that was 57 ms fast gave its node a payload 54 ms before the slot.
The slow one also named other winners, until [every date was made to bind](../every-date-binds.md).

**Cause.** The samples allowed that clock, so it was kept. They are the same as a right clock's on lopsided links.

**Fix.** A relay keeps both readings, and crosses neither deadline by either. A follower's second reading is its own clock, if that is within 100 ms of its source's.

A second tester (a model) showed two gaps. With an even number of clocks the second reading was the nearer middle one, often its own. It is now the farther (`TestOnePeerIsEnoughToDoubtAClock`). The other gap is [E7](e7-follower-shares-a-hidden-clock.md).

**Not chosen.** The whole range that the samples allow would also cover a wrong clock on links that are lopsided to match. It would close every auction, and delay every payload, by 40 to 90 ms with nothing wrong.

**Tests.** `TestNoBidIsTakenOnceTheClosingTimeMayHavePassed` and `TestAFastClockThatTheLinksHideReleasesNothingEarly`. Both fail without the fix.

**Cost.** On lopsided links a relay may refuse bids, or hold a payload, for up to 100 ms more.
