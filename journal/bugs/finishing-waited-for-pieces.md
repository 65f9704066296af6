# A stranded bid's further copy came without its pieces

**Found by** `TestHealthyRegionsGoOnSelling`, which failed with 7 sets of dice in 16 where two regions flap.

**Cause.** Each chunk says who else is being sent it. When the entry relay was cut off, a holder finished its bid, but believed that the other first holders had the pieces. It sent only their list.
They waited 25 ms and asked, which took a round trip. In one trace the receipt came after 290 ms where the link takes 90, and dated requests waited for it.
A further copy goes to another voter for that reason, but a region of one has no other.

**Fix.** When a bid needs a relay that is lost, a voter that was asked before is sent the bid's new pieces again. Those are the bytes that the window already charges for the copy.

These are simulated, with one voter a region and `-bursts 100`. The second row also has [the doubt of lagging voters](dead-voters-beside-a-live-one.md), which a region of one never meets.

| Refused, and over 200 ms, of 72,000 | A bid every 25 ms | Every 200 ms |
|---|---|---|
| Before | 89, 282 | 13, 36 |
| Now | 8, 42 | 3, 21 |

**What remains.** Pieces that came with an earlier bid of the lost relay are still asked for, unless that is finished too. Ties of a bare quorum remain: see [R13](r13-tied-words.md).

**Tests.** `TestAStrandedBidIsFinishedWithNoRoundTripForItsPieces` and `TestAPeerThatMissedABidIsSentOnlyItsNewPiecesAgain`.
