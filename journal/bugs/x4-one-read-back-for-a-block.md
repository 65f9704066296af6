# X4: of several acknowledged bids for one block, one is read back (open)

**Found by** a tester (a model), who sent one Gloas block in both layouts. Two values do the same.

**Cause.** A read-back and its permit name only the slot and the block hash. All the bids are stored, and the relay picks the delivered one or the best.

**Not tried.** Let the request name the bid, too.

**Test.** `TestEachAcknowledgedBidForOneBlockCanBeReadBack` is expected to fail.
