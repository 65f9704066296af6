# W6: a restarted relay's page gave false figures (fixed)

**How it showed.** After a restart in mid-slot, the slot's page said "0 received and 0 saved", gave the restart's time for the auction's opening and its best bid, and said that the relay's healthy nodes had not announced the parent.

**Cause.** A restarted relay learns the auction from gossip, and recorded that as if it were happening. The record was marked as partial, but only the verdict read the mark.

**Fix.** A partial record gives no times for the auction and no blame for beacon nodes, on the page or in `beacon_node_astray`. The page names those relays. While any record is partial or missing, the counts read "at least".

**Test.** `TestARestartedRelaysRecordIsToldAsPartial`, which failed before the fix.
