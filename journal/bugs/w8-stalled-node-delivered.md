# W8: a relay with a stalled node called an orphaned block delivered (fixed)

**How it showed.** A relay's beacon node stalled, and the chain dropped the last block. That relay's live page showed a green `delivered`, and it reported no `slot_missed`.

**Cause.** A relay judged a sale by its own record, and asked its peers only if that looked bad. A record with no news of the next slot looked good.

**Fix.** A relay's own record shows a block as delivered only if its own nodes have spoken of each parent of the next slot. Otherwise the live page says `published`, and the review that raises `slot_missed` asks the peers.
Asking them after every sale would cost each relay a request to every other in each slot. This way a healthy network sends nothing.

**Tests.** `TestARelayWhoseNodeHasStalledLearnsOfAnOrphanFromItsPeers` failed on running relays before the fix. `TestARelayWhoseNodesHaveStalledDoesNotCallABlockDelivered` covers the live page's word.
