# D3: bids were signed that nobody could deliver

**Found by** a tester of Gloas (a model).

**How it showed.** With every beacon node down, and status at 503, a relay signed a bid from the stake. Half way through the set-up, the only relay with the key signed
one and crashed. The stake paid each time.

**Cause.** Serving a header looked only at the relay's own key, and at no node.

**Fix.** Voters say in gossip whether they have the key. A Gloas bid is signed only while a quorum has both the key and a connected node (`core/delivery/able.go`). Before
Gloas a header needs a connected node at the relay or at any voter.

**Tests.** `TestNoHeaderIsSignedThatCannotBeDelivered`, and the simulator's `P4-backed` with its mutant.

**Failed attempts.** None. The simulator's demand for an answer had to leave out the requests that are now rightly refused.

**Cost.** A broken event stream counts as a node that is down, though it might still take a block. The proposer then builds its own. Nodes that fail after a bid is signed
still cost the stake.
