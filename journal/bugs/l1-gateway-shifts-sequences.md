# L1: a gateway added one to each sequence

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** With one counter for a gateway and a stream, 7 at the gateway tied with 8 on the stream. The better bid stood, so a replaced bid came back and was sold, or its replacement got a false `stale_sequence`.

**Cause.** A stream has no sequence zero, since zero means firm. `x-sequence` and TCP have one, so the gateway added one to every number.

**Fix.** Numbers go unchanged (`internal/gateway/sequences.go`). To keep zero working, an unbroken run 0, 1, ... k at one gateway, on one slot and parent, still moves up by one.
If k+1 comes there after a higher number, the gateway answers `stale_sequence` itself.

**Still open.** If k+1 goes another way, it ties with k. That is one pair for each slot and parent, and only for a count from zero. Between two gateways this tie is new.

**Options, none of them built.**

- Refuse zero. Nothing would tie, but v0.6.0 takes zero, and a builder that counts from it would lose its first bid.
- Have relays add one to all. Old and new relays would then disagree on every number, so it needs a new level, and a stream record that can carry zero. This is the fix that is left.

**Tests.** `TestASequenceReachesTheRelayAsOnAStream` and `TestACountFromZeroKeepsItsOrder` fail without the fix. `TestACountFromZeroKeepsItsOrderAcrossGateways` is expected to fail.
`TestBidsKeepTheirOrderAcrossGateways` demanded the added one, and now demands the exact number. The load generator took one off, which hid the bug, and no longer does.

**Cost.** A v0.6.0 gateway still adds one. A builder that shares a counter between an old gateway and a new one must count in twos until both are upgraded.
