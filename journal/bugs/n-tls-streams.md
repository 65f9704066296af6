# Over TLS, builders' streams within their limits locked proposers out

**Found by** a tester of the fixes to limits (a model), on running relays. 5c96102 has it too.

**How it showed.** With 2,525 idle streams at one relay, every further connection was closed with no answer.

**Cause.** A stream over TLS keeps 64 KiB that nothing evicts, and 3,072 of those are more than the 160 MiB for all connections.

**Fix.** Streams may have seven eighths of that memory. One more gets `overloaded`.

**Tests.** `TestStreamsOverTLSLeaveMemoryForProposers` fails without the bound.

**Failed attempts.** None.

**Cost.** A relay that serves TLS itself takes 2,240 streams, in place of 3,328.
