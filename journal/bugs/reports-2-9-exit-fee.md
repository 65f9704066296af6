# reports-2 9: `builder-exit` pays too small a fee (fixed)

**Found by** a tester (a model). On go-ethereum's chain the printed transaction reverted once the contract had an excess of 400 requests, which an expelled member could bring about for the price of gas.

**Cause.** The fee was fixed at 1 gwei.

**Fix.** It is 0.001 ETH, and `--fee-eth` sets another. Whoever raises the contract's fee must pay it, for two requests in each block.

**Not chosen.** Reading the fee from the contract. That needs an execution node, and the fee can rise before a multi-signature wallet has sent the transaction.

**Cost.** 0.001 ETH for each exit.

**Test.** `TestAnExitIsTakenThoughTheQueueIsCrowded`.
