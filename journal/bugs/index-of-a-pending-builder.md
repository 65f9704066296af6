# A roster's index is believed for a pending builder (open)

**Found by** a tester (a model), on [running relays](../last-check-money.md), in two runs of two. It has no test.

**How it showed.** The roster had `index` for a builder that was still pending. A relay restarted, and its beacon node answered 503 when asked for the builder. It served 14 headers and gossiped 3 bids in two slots before the builder was active.

**Cause.** A relay takes `index` to mean that the builder is active until a node has answered, in any slot. It is meant only for the first slot of Gloas.

**Not built.** Believing it in that slot alone would make a relay that restarts beside a dead node refuse, where it now serves. So it should also ask its peers for the builder's entry.
