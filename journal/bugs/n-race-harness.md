# End-to-end tests failed now and then under the race detector

**Found by** CI, at c3ed6385, and twice before in [runs of its script](../two-cores.md#two-failures-under-the-race-detector). Each time the same tests had just passed without the detector.

**How it showed.** `TestAnUnmodifiedBuilderWinsThroughAGatewayWhoseRelayIsKilled` got 503 for a signed block. `TestRosterChangesUnderLoadMissNoSlot` failed too, and CI kept no detail of that.

**Likely cause.** Neither test's relays have the detector, so they were the programs that had just passed. What had it was the test's own process, which carries the links, beacon nodes and clients of about ten networks.
In the first test a relay posted the block 217 ms into its slot. Its mock node, and those of the two other relays whose logs were kept, then gave no answer for about 3 s, so 503 was right.
The test took at least 0.3 s more to act on that answer.

Why that process was so slow is not known. Its links still carried gossip 2.1 s into the wait.

| Guess | Finding |
|---|---|
| The mock's check of two blobs is too slow with the detector | No. It took 52 ms at the median of 300, and 70 at most, against 9 to 15 without |
| The proof library was still loading | No. That takes 12 s with the detector, but the test waits for it before it starts relays |
| The two tests fail by themselves | No. Each passed three times of three on seven cores. Without the detector, the roster test passed 28 of 28 on a busy machine |

**Change.** CI's second run uses `-race-relays` in place of `-race`. The same relays and gateways as before have the detector, and the test's process does not.
Tests that start no such program are skipped in that run, since the first has run them exactly so. No limit, load, seed or assertion changed.

**Cost.** A race in the lab's own code, or in the Go client as a test calls it, is now found only by its package's tests, or inside a gateway.
