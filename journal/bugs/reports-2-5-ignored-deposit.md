# reports-2 5: the books count a deposit that the chain ignored (fixed)

**Found by** a tester (a model). With credentials that begin with `0x01`, 10 ETH was lost, and the statement said that it had left the stake in an exit.

**Cause.** Only a deposit's key and amount were read.

**Fix.** A page counts a deposit as the spec's `process_builder_deposit_request` does: it needs a builder's credentials, and a first one needs its signature. The wallet's loss is then named in its own slot.

**Cost.** None.

**Test.** `TestADepositThatTheChainIgnoredIsALossFromTheWallet` and `TestOnlyASignedDepositFoundsABuilder`.
