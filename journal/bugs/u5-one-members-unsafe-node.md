# U5: one member's setting could leak any builder's payload

**Found by** a review of the agreed settings (a model).

**Cause.** `unsafe_publishing` and `trusted_clients` let a relay use a node that broadcasts an invalid block, and every relay publishes for its peers.

**Fix, in part.** `unsafe_publishing` has no effect on mainnet. `TestUnsafePublishingDoesNothingOnMainnet` shows that.

**What is left.** `trusted_clients` is still one member's word. Putting it in the approved roster was not built. Nor would that bind a member whose node, or proxy, gives a known client's name.
