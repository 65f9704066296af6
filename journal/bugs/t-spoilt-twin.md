# A delivered row named a spoilt twin of the block (fixed)

**Found by** simulator seed 750007111176 at 9bd3c775, which broke `true-record`.

**How it showed.** A Gloas block was staged twice with one signed trace, once with a wrong blob proof. A reorg had both withdrawn, and the block was signed all the same. Some relays then recorded the spoilt copy's ID.
A story showed a worse case: if the spoilt copy was another builder's, at the same value, the row named that builder.

**Cause.** Relays that knew only staged copies picked the likeliest, even when nothing told two apart.

| Option | Result |
|---|---|
| Prefer the copy that was not withdrawn | This was the rule. A good copy is withdrawn too if it is outbid or reorged, and a bad one is not if its relay dies |
| Fetch each copy and check its proofs | Not built. It needs a holder in reach, for a field that the data API does not show |
| Leave the row to relays whose nodes accepted a copy | Nodes may refuse a block that they already have, so the row would die with its publisher. Chosen only where the builders differ |
| Record the trace, with no ID (chosen) | The row says only what all the copies agree on. A read-back takes it for the valid bid of that rank |

**Test.** `TestASpoiltTwinThatNobodyWithdrewIsNotRecorded`. `true-record` holds a row with no ID to a valid bid's key and rank.

## The script's fault in the same sweep

Seed 750007308165 at 8ec93e80 broke `progress`. A late bid had used up the slot, so the script skipped the delivery, and turned the network off 25 ms after asking for headers.
It now waits for every answer, and still fails on any refusal.
