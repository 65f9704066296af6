# A roster's index is believed for a pending builder (fixed)

**Found by** a tester (a model), on [running relays](../last-check-money.md), in two runs of two.

**How it showed.** The roster had `index` for a builder that was still pending. A relay restarted, and its beacon node answered 503 when asked for the builder. It served 14 headers and gossiped 3 bids in two slots before the builder was active.

**Cause.** A relay takes `index` to mean that the builder is active until a node has answered, in any slot. It is meant only for the first slot of Gloas.

**Fix.** `index` counts only in the first two slots of Gloas. A relay that has no entry for its builder asks three voters too, every 200 ms, so one that restarts beside a dead node still serves.

**Cost.** Such a relay refuses if those voters run v0.7.0, until its own node answers.

**Test.** `TestARelayBesideASilentNodeBelievesItsPeersAndNotTheRostersIndex`.
