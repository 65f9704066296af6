# A lower bid was served while a rival root was only supposed gone (fixed)

**Found by** the simulator's `P2-fresh`, in seed 1125042003012 at c3ed6385.

**How it showed.** A reorg kept the parent hash, and one region's relays missed the new announcement. Another region's nodes announced a root that no block has, and a bid on it was acknowledged, as in [C6](c6-overruled-attributes.md). The first region then served a lower bid on the true root.

**Cause.** No lower bid is served unless the acknowledged one's auction is abandoned. A relay that has seen one root of a hash go, and has no announcement since, supposes that every root which it cannot place has gone too.
That is a reason not to serve those. It was taken for proof that their bids were void.

**Wrong guess.** The seed served only after a further reorg and once the next slot had begun, so those looked like the cause. The story needs neither: it serves the lower bid in an open auction.

**Fix.** Some node must have seen that very root go (`tips.IsSeenGone`). The seed passes at c3ed6385 with that change.

**Test.** `TestNoLowerBidIsServedThanOneOnARootThatIsOnlySupposedGone`, which failed first, and a mutant.

**Cost.** If a bid was acknowledged on a root that no block has, a reorg that keeps the hash may not end C6's refusals.
