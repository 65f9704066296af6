# W3: another builder's bid was told as this network's sale (fixed)

**How it showed.** In Gloas a builder bid one block here and elsewhere, and the proposer signed the other bid. The slot's page said `delivered`, or `missed` with an alarm.

**Cause.** The story matched a signed block to this network's bids by block hash alone.

**Fix.** A relay notes that a slot's block has another builder's signature, whether the block was forwarded to it or seen on the chain. The slot is then `unsold`, and the best bid is not shown as signed.
Only a block that the proposer signed counts, so a stranger cannot hide a missed slot.

The same reading told a published payload that no node imported as `delivered`. It is now `missed`, unless the ledger or the next slot shows an import.

**Tests.** `TestAnotherBuildersBidForTheSameBlockIsUnsold` and `TestAnInvalidGloasPayloadWinsOneSlotAndGetsNoRow` failed on running relays before the fix. `ops/slots/chain_test.go` has the variants.
