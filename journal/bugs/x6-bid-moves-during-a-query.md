# X6: a list of received bids could omit one that moved during the query

**Found** once by a tester, a model, with one voter on a much shorter `retention` and another cut off. It has not been repeated on running relays.

**Cause.** Voters are read at different times. A bid that repair copies to one that has answered, and that retention then deletes at one that has not, is in no reply.
A query for one slot already refused. One by block or builder judged only the slots of which it had rows.

**Fix.** Such a query also judges the last slot that each voter has deleted.

**Test.** `TestABidThatMovesDuringAQueryIsNotLeftOut`.

**Cost.** While only a bare quorum answers, these queries get 503 whenever its voters have deleted to different slots. With equal periods that is a moment in each slot.
