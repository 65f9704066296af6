# A replaceable bid on one root ends its builder's on the other (open)

**Found** while [late blocks](../late-blocks.md) were built.

**Cause.** A builder has one lane for a slot and parent hash, and after a late block two auctions share that hash. `top_bid` has no field for a root either.

**No fix was built.** The manual promises that a sequence replaces the builder's earlier bids on the hash, and a trace need not name its root. Lanes for each root would need cuts that name one, and a rule for bids that name none. Firm bids are not affected.

**Test.** `TestABuilderKeepsAReplaceableBidOnEachRootOfAHash` is expected to fail.
