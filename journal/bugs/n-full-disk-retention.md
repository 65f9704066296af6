# What a full disk deleted left nobody waiting for the voter with the last copies

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** One holder of some bids was down. The other's disk filled, and its operator set `retention`, as the runbook says. `REPAIR` was 0, and the data API gave 200 without the bids.
The silent voter was then replaced with no warning, and read-backs got `unknown_bid` while it ran on its disk.

**Cause.** A full disk deletes without an audit, but its voter still counted as one that had lost nothing.

**Fix.** Such a deletion is a loss like any other, whether at the start or later. The disk is marked as refilling, so that audits wait for a silent voter, and the data API does not count it for those slots.

**Tests.** `TestWhatAFullDiskDeletesUnauditedCountsAsLost` and `TestAVoterThatDeletedUnauditedBidsDoesNotAnswerForASilentOne` fail without the fix.

**Failed attempts.** None.

**Cost.** If voters that are silent or have deleted in this way are a quorum, `REPAIR` stays above 0 until the silent ones return or are given up, even if they would have deleted the same bids.
