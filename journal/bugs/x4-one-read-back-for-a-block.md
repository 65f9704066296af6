# X4: of several acknowledged bids for one block, one was read back

**Found by** a tester (a model), who sent one Gloas block in both layouts. Two values did the same.

**Cause.** A read-back named only the slot and the block hash. All the bids were stored, and the relay picked the delivered one or the best.

**Fix.** `?nth=` names a bid by its place, from 1 for the best. Builders are not told bids' ids, and a value does not tell two layouts apart. The relay says that there are no more only once every voter has answered.

**Tests.** `TestEachAcknowledgedBidForOneBlockCanBeReadBack`, which now asks by place, and `TestAReadBackCanNameABidsPlace`.

**Failed attempt.** A tester got the wrong bid for a place, since a wiped voter and a partly read archive counted as whole answers. Such a request now gets 503 (`TestNoPlaceIsGivenByRepliesThatMayLackBids`).
