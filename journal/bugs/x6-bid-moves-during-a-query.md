# X6: a list of received bids could omit one that moved during the query

**Found** once by a tester, a model, with one voter on a much shorter `retention` and another cut off. It has not been repeated on running relays.

**Cause.** Voters are read at different times. A bid that repair copies to one that has answered, and that retention then deletes at one that has not, is in no reply.
A query for one slot already refused. One by block or builder judged only the slots of which it had rows.

**Fix.** If a silent voter matters for the last slot that another has deleted, the voters are asked again, until no deletion has come between two rounds.

**Test.** `TestABidThatMovesDuringAQueryIsNotLeftOut`.

**Failed attempt.** Refusing such a query lasted for days after `retention` was lengthened, as a second tester showed.

**Cost.** Such a query takes two rounds.
