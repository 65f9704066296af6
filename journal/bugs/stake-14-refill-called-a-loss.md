# stake 14: a refill is called a loss beside another deposit, or if it is queued (fixed)

**Found by** a tester (a model). On running relays the wallet deposited 5 ETH and another account 1 ETH in one block. Another tester had a refill wait a block in the contract's queue (reports-2 6).

**Cause.** An outflow was set only against the sum of the very next block's deposits.

**Fix.** A page keeps each amount. The statement matches an outflow with some of the deposits of any block in the next 64 slots, newest outflow first, and uses each deposit once. That also corrects the queued refills of older pages.

**Not chosen.** Reading the contract's logs. It would need another call of every simulator, and could not correct old pages.

**Cost.** A statement reads 64 slots past its end. A queued refill in the newest page is a difference until the next is written.

**Test.** `TestWhatLeavesTheWalletIsMatchedWithLaterDeposits`.
