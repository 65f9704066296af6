# A6: restored voters called their newest traces expired

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. Slots that expired between a backup and its restore got 410.

**Cause.** As in [A5](a5-full-disks-end-traces.md), rows counted only if the voter was whole as their bids expired.

**Fix.** The same as for A5. The record is in the ledger, and so in the backup.

**Test.** `TestRowsCountThoughTheirBidsWereLostAfterwards` and `TestAFirstHolderAndALastOneMakeNoQuorum`.

**Cost and what is left.** A backup does not vouch for the last slot that closed before it. One that v0.6.0 made has no such record, and [is given one](a33-old-backups-end-traces.md).
