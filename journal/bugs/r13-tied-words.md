# R13: every healthy relay refuses one date after a cut (open)

**Found by** the [count of sales](../selling.md), on running relays.

**How it showed.** One region of five was cut off in a burst. A date 73 or 97 ms later was refused by all four others, after 305 ms. That happened in 2 of 3,056 rounds. The lab's proposer asks again with a new date, so no slot was lost by it. A proposer that asks each relay once would have lost one.

**Cause.** This is inferred from the refusal, since a history has no words. A stamp from the lost region reaches some voters and not others, which learn of the bid by gossip and [echo it later](c11-two-winners-for-a-date.md).
If they split evenly, the missing word decides. Its voter may have served the higher bid on it, so P5 allows neither answer.

**Test.** `TestAQuorumNamesAWinnerThoughItsWordsDiffer` is expected to fail.

**Not tried.** Voters could hold their words back for longer while an issuer is overdue, so that gossip arrives in time. That would lengthen every header's wait under loss, and only make the tie rarer.

No rule for breaking the tie is safe by itself. The lost region may still hear the others, and has then served whichever bid its own word favours. They see the same in both cases.
So a relay would have to wait until a quorum had its region's word before it answered, which is a round trip for every header near a change of winner.

No other function of the words helps. Change the regions' words from the lower bid to the higher one by one, and at some step the winner changes, so that region's word decides.
Only a second round can settle it. As in Fast Paxos, a relay could skip that round once four regions of five agree, where today three suffice. That needs new messages and lengthens headers' waits in a burst, and was not built.
