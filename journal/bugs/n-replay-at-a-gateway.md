# N40: a replay with no sequence lowers a bid (open)

**Found by** the [independent check of replaceable bids](../independent-check-lanes.md) (a model), on running relays and gateways of e89a4150.

**How it showed.** A builder bid 2 and then 9. The bid of 2 was posted again with no `x-sequence`, was answered `stored`, and all three relays served 2. That happened in three ways:

1. The gateway had restarted.
2. The replay went to the builder's second gateway.
3. The bid first came with `x-sequence`, and the replay came to the same gateway without it.

The sender must reach the builder's gateway. It can be the builder itself, if it retries an old bid, or sends each bid to two gateways and one path is slow. TCP bids are numbered in the same way.
A replay that keeps its `x-sequence` is refused as `stale_sequence`, and one at a relay's own endpoint lowers nothing.

**Cause.** A trace has no signed time. A gateway numbers a bid by its arrival, and remembers the traces that it has seen only in memory (`gateway/replacing.go`).

**Options.** Only the first is built:

- Remember the sender's numbers too. That closes only the third way.
- Mark a sequence that a gateway made up, and have relays keep a known trace's first place. A relay knows only the traces that it was offered or has stored, so this narrows the first two ways.
- Refuse a replaceable bid with no `x-sequence`. That closes all three, and shuts out builders that send none.

**Test.** `TestAReplayWithNoSequenceIsNoNewerAtAnotherGateway` is expected to fail.
