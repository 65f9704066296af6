# A5: slots that expired on full disks lost their traces

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. With two of three disks nearly full, each slot that expired got 410.

**Cause.** Rows counted only if the voter was whole as it deleted their bids. A full disk deletes without waiting for an audit.

**Fix.** A voter records that it has a slot's rows one slot after it closes. A later loss of the bids does not undo that.

**Test.** `TestRowsCountThoughTheirBidsWereLostAfterwards`.

**Cost and what is left.** One more small write for each slot. Slots that v0.6.0 has already disowned stay 410, since nothing on the disk shows that their rows are all there. See [the decision](../first-and-last-holders.md).
