# T9: the data API answered `200 []` for acknowledged bids

**Found by** the testers of the core, the clients and repair (models), on running relays of 5c96102.

**How it showed.** A query by hash or builder lacked a bid after a restart, a pause, a deleted `ledger/` or a repair, until a slow sweep came by. A wiped voter counted toward the quorum with no rows.

**Cause.** The ledger guessed which slots might have new bids, and a voter answered whatever it had indexed or lost.

**Fix.** The store marks each valid bid as unlisted in the batch that indexes it. A voter lists those before it answers. A new ledger is swept at full speed, and a query that reaches below the sweep fails at that voter. A voter counts toward a quorum only once repair has found its bids whole under the present voters. Otherwise every voter must answer.

**Test.** `TestABidIsListedAsSoonAsItIsStored`, `TestAWipedVoterCountsForReceivedBidsOnlyBesideAllOthers` and `TestAWipedVoterDoesNotAnswerForDeliveredBlocks`.

**Failed attempts.** None.

**Cost.** Each stored bid writes one more small key to the index, with no sync. After an upgrade, queries by hash, number or builder are 503 until the voters have swept their bids once.
