# N40: a replay with no sequence lowers a bid (fixed)

**Found by** the [independent check of replaceable bids](../independent-check-lanes.md) (a model), on running relays and gateways of e89a4150.

**How it showed.** A builder bid 2 and then 9. The bid of 2 was posted again with no `x-sequence`, was answered `stored`, and all three relays served 2. That happened in three ways:

1. The gateway had restarted.
2. The replay went to the builder's second gateway.
3. The bid first came with `x-sequence`, and the replay came to the same gateway without it.

The sender must reach the builder's gateway. It can be the builder itself, if it retries an old bid, or sends each bid to two gateways and one path is slow. TCP bids were numbered in the same way.
A replay that keeps its `x-sequence` is refused as `stale_sequence`, and one at a relay's own endpoint lowers nothing.

**Cause.** A trace has no signed time. A gateway numbered a bid by its arrival, and remembered the traces that it had seen only in memory.

**Fix.** Only the sender orders its bids. Over HTTP a replaceable bid with no `x-sequence` is refused. Over TCP the frame's number is the sequence, as at ultra sound (relay-docs 4c83ff1); the gateway had ignored it.
The gateway's clock and its memory of traces are gone.

**Cost.** Other relays go by arrival when there is no header. A builder that relies on that must add the header, or consent to firm bids. rbuilder always sends it, and earlier releases refused such a bid too.

| Other option | Why it lost |
|---|---|
| Remember the sender's numbers too | It was built, and closed only the third way |
| Have relays keep a known trace's first place | A relay knows only the traces that it was offered or has stored |
| Give every such bid the lowest sequence, so that the best stands | A lower bid at another relay would be answered `stored`, while the higher one that it was meant to replace is served |

**Tests.** `TestAReplayWithNoSequenceIsNoNewerAtAnotherGateway` and `TestAReplayedFrameIsNoNewerAtAnotherGateway`.
