# stake 8: a theft that names a stored bid is no stray (fixed)

**Found by** a tester (a model). On running relays, a proposer bid a block that paid itself 9 ETH, and signed that hash and value as a bid from the stake.

**Cause.** A stored bid excused a block by its hash and value alone.

**Fix.** A block above its slot's limit is a stray unless a quorum has its row. Below it, a relay that holds the bid checks that it was staked.

**Cost.** None.

**Test.** `TestAStrayIsReportedUntilAnOperatorAcceptsIt` and `TestAStoredBidThatWasNotStakedExcusesNoBlock`.
