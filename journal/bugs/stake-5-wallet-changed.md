# stake 5: a theft from the wallet is in no statement if the wallet then changes (fixed)

**Found by** a tester (a model). On running relays 25 ETH left the wallet, and the statement had no difference.

**Cause.** A page read the wallet that was agreed as it was written.

**Fix.** It reads each slot's own, from [the stake's history](../stake-history.md). A slot from before the history is unchecked. v0.7.0's pages cannot be read again, so the statement marks a change of wallet in them. It sees one only if both wallets have moved.

**Cost.** None.

**Test.** `TestEachSlotIsCheckedAgainstItsOwnWallet` and `TestSlotsFromBeforeTheHistoryAreUnchecked`.
