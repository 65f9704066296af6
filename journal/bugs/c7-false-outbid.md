# C7: the only bid on a new root is told `outbid`

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** A reorg kept the parent hash. A bid on the new root reached a relay 20 ms after other regions' nodes had announced it, and was refused unread against
the old root's best.

**Cause.** A trace names no attributes, and the news was still 70 ms away.

**Fix.** **Open, and there is none while beaten bids are refused unread.** Take two runs. In one a builder sends a low bid on the old root. In the other its own node has seen the reorg first,
and it sends a bid of the same value on the new root. The traces differ only in a block hash, which says nothing without the block. No relay's node need have seen the reorg yet, so holding the bid for a round trip
to a quorum, or for any fixed time, does not tell the runs apart. Only the whole block does, since the root is bound by its hash alone. Reading every beaten bid is the 15 GB/s that suppression is there to avoid.

So a relay must give both the same answer. Calling neither `outbid` would have builders send every beaten bid again elsewhere. A builder could instead name the root with its trace, which needs a change of the builder API.

**Tests.** `TestTheOnlyBidOnANewRootIsNotOutbid` is expected to fail.

**Failed attempts.** None was built.

**Cost.** None.
