# C7: the only bid on a new root is told `outbid`

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** A reorg kept the parent hash. A bid on the new root reached a relay 20 ms after other regions' nodes had announced it, and was refused unread against
the old root's best.

**Cause.** A trace names no attributes, and the news was still 70 ms away.

**Fix.** **Open.** No rule at that relay can know in time. It would have to validate every beaten bid, or hold each for a round trip to a quorum, which is up to 10,000 a
second. A builder could instead name the root with its trace, which needs a change of the APIs.

**Tests.** `TestTheOnlyBidOnANewRootIsNotOutbid` is expected to fail.

**Failed attempts.** None was built.

**Cost.** None.
