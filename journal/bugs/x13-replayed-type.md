# X13: a replay could change a bid's type

**Found by** a reader of the code (a model).

**How it showed.** A block that ended in no plain payment, and in which both the proposer and the wallet gained its value, passed as either type.

**Cause.** The type is not signed, and only a block's last transaction was held against it.

**Fix.** Such a block is `trustless-full` only if the proposer's balance does not change in it. So no block passes as both.

**Cost.** A builder that pays the wallet by a contract or its coinbase must name the wallet in its trace, if the block touches the proposer's balance.

**Test.** `TestABlockThatMayPayBothPayeesHasOneType` fails without the fix.

**A contract that passes the payment on.** A reader (a model) saw that its balance does not change, and a unit test showed the rest. A block that ended in a transfer to it passed as `trusted`,
since a simulator takes such a transfer for the payment. If the wallet gained as much, it passed as `trustless-full` too. Now no block whose last transaction goes to the proposer is `trustless-full`.
See `TestABlockThatEndsInPayingAContractOfTheProposersHasOneType`.
