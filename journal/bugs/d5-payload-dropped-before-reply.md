# D5: a relay published a block and then answered 503

**Found by** a tester of the core under load (a model).

**How it showed.** During a v1 reply's head start the table of pieces aged twice, and the proposer got `internal error` for a block that was public.

**Cause.** Nothing held the payload in memory between its fetch and the reply.

**Fix.** The table pins the payloads of the last four signed blocks. A reply or read-back whose payload has gone all the same fetches it again.

**Tests.** `TestASignedBlocksPayloadIsPinned` and `TestOnlyTheLatestPinnedPayloadsOutliveTheirGeneration`.

**Failed attempts.** None.

**Cost.** Four payloads beyond the table's limit.
