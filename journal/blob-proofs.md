# Checking blob proofs

## The problem

Tracing each launch (`tollgate relay --log-level debug`) showed that the slowest bids of a slot were its first, not its
last. They bring nine new blobs, whose cell proofs take 121 ms on two cores: more than the links from Europe. A slot has
four or five such bids among about 385 best-so-far ones, so they set the p99.

## Options

| Option | Result |
|---|---|
| Each entry relay checks each blob | 40 relays pay 121 ms on their first launch, which for a quiet relay comes in the burst |
| A header names its blobs, and a relay trusts any that a peer has launched | Free, as headers are gossiped anyway. Leaves the slot's first bids. Built first |
| A faster library, or batching | 111 ms at best ([validation cost](validation-cost.md)) |
| Ship the payload while checking | Not built. Sends unvalidated bytes across regions, and 121 + 90 + 15 ms is still over the target |
| Share the blobs among the region's voters | Chosen |

Blob *i* goes to the region's voter *i*, so relays that get the same blobs at once ask the same voters, which check each
once. Only a yes is trusted. After a no, or 90 ms of silence, the relay checks the blob itself.

Validation of launches in the first 400 ms of bidding, on 40 separate 2-core machines, three slots each:

| | p50 | p90 | p99 |
|---|---|---|---|
| Alone (8e24217), 41 bids | 18 ms | 141 ms | 177 ms |
| Shared (64315a5), 35 bids | 19 ms | 63 ms | 94 ms |

About 22 ms of what is left is sending 1.2 MB to the neighbours at 500 Mbit/s.

## What is left

Those first bids still take 300 to 330 ms on these machines. A cold 1.5 MB payload crosses four store-and-forward hops
(builder, gate, lead, second holder) at 25 ms each. Blobs now [travel apart from their bids](pieces-ahead.md).
