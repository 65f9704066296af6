# One node's wrong proposer index got valid bids a final refusal

**Found by** a tester (a model), who saw it once. A tester of the clients (a model) then showed it at will on running relays of 3726ff9, as `wrong_proposer`.

**How it showed.** Five early bids got `proposer_unregistered`, although their proposer had registered.

**Cause.** The wrong node was first to announce the parent hash, so the bids did not wait for it. They were judged against the only auction on it, whose proposer had no registration.

**Fix.** A bid whose proposer no auction names [waits as one on new attributes does](n-early-attributes.md), until 500 ms after it came. After that it gets `wrong_proposer`, whether or not the other has registered.

**Tests.** `TestABidForAnotherProposerWaitsForItsAuction` and `TestABidIsNotCalledUnregisteredForAProposerThatItDoesNotName`, which failed before the fix.

**Failed attempts.** None.

**Cost.** A sender's first bid in an auction with a wrong proposer is refused up to 500 ms later. If the right nodes are later than that, the refusal is still final, as `unknown_parent` would be with no wrong node.
