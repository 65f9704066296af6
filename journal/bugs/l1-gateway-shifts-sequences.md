# L1: a gateway added one to each sequence

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** With one counter for a gateway and a stream, 7 at the gateway tied with 8 on the stream. The better bid stood, so a replaced bid came back and was sold, or its replacement got a false `stale_sequence`.

**Cause.** A stream has no sequence zero, since zero means firm. `x-sequence` and TCP have one, so the gateway added one to every number.

**Fix.** Numbers go unchanged, and a gateway refuses zero, as a stream does (`internal/gateway/replacing.go`).

**Failed attempt.** The first fix kept zero, by moving an unbroken run 0, 1, ... k up by one. Then k+1 tied with k if it went to another gateway or a stream, and a tester (a model) showed the same across a restart of one gateway.

**Not built.** Relays could add one to all, at a new level. Zero would still have to be refused until that level applied, and the highest sequence afterwards. rbuilder sends Unix nanoseconds, and gains nothing by it.

**Tests.** `TestASequenceReachesTheRelayAsOnAStream` and `TestACountFromZeroKeepsItsOrderAcrossGateways` fail without the fix. The second now demands the refusal, and the exact numbers after it.
`TestBidsKeepTheirOrderAcrossGateways` demanded the added one, and now demands the exact number. The load generator took one off, which hid the bug, and no longer does.

**Cost.** v0.6.0 took zero, so a builder that counts from it loses that one bid, and is told why. A v0.6.0 gateway still adds one, so a count that is shared with one must go in twos.
