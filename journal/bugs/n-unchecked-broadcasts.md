# An old Lodestar, or a proxy that drops queries, broadcast an invalid block's payload

**Found by** a developer (a model), who read the clients' source for the rest of [D1](d1-false-proof-of-broadcast.md).

**How it showed.** On running relays, one had a second node that was a mock of either kind. It broadcast a block that every other node rejected, and with it the payload.

**Cause.** Lodestar 1.44.0 validates with `skipVerifyBlockSignatures`, and only logs that it has no check for equivocation (`packages/beacon-node/src/api/impl/beacon/blocks/index.ts`).
So a proposer could spoil its RANDAO signature, have the payload broadcast, and build a valid block from it. The manual listed that client, and named only the missing check for a rival.
ChainSafe/lodestar #9757 and #9795 add both checks, and the second is in 1.47.0.

A proxy that drops a URL's query leaves a node with only gossip's checks. Such a node could not be followed, since its stream had no topics, but it was still sent every block.

**Fix.** A Lodestar that does not give a version of 1.47 or later is treated like Caplin. A node whose stream gets 400 is sent no block until a stream opens (`chain/beacon/unsafe.go`).
Nimbus, as of September 2024, answers 500 to the query and broadcasts nothing, so it needs no rule.

**Tests.** `TestALodestarThatSkipsSignaturesIsSentNoBlock` and `TestANodeBehindAProxyThatDropsQueriesIsSentNoBlock`. On running relays each mock went from six such blocks to none.
No real Lodestar was run, and 1.47.0 is taken from the pull requests, not from its source.

**Cost.** An operator on an earlier Lodestar must upgrade it. A node that refuses the stream with 400 for another reason no longer publishes either.
A proxy that drops the query only from a POST is not found, and nor is a node that opens a stream with no topics.
