# Streams with long request heads locked everyone out

**Found by** a tester of the clients (a model), on running relays. 5c96102 has it too.

**How it showed.** One unlisted client opened 244 streams, each with 6,500 header lines. Every new connection was then reset, a proposer's too.

**Cause.** A stream keeps its request's head, and nothing evicts it. [The bound on streams' memory](n-tls-streams.md) did not count the head.

**Fix.** It does, and a stream whose head takes over 8 KiB gets `too_large`.

**Test.** `TestStreamsOverTLSLeaveMemoryForProposers` now has heads of three sizes.

**Failed attempts.** None.

**Cost.** A relay that serves TLS itself takes about 2,200 streams, in place of 2,240.
