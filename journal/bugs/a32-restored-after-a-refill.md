# A32: restored voters vouch only for the bids that they stored first

**Found** by an independent tester, a model, on three unchanged relays of c3ed6385. Two voters were wiped in turn, backed up, and restored once those bids had expired. 4 of 4 slots were 410, though a query by block number listed every row.

**Cause.** For a bid that has not expired, a backup has only a [first holder's claim](../first-and-last-holders.md). That starts at the voter's last refill or roster, and ends before the last slot that had closed.

**What was tried.** [A33](a33-old-backups-end-traces.md) closed the part that the stored record can prove. The rest was only reasoned about.

| Option | Why not |
|---|---|
| Let a voter that was whole at its backup vouch | Repair can move a bid from b and c, at a's backup, to a and c at b's, and to a and b as it expires. After both restores all three would vouch, and none has the row. Their records look just as in the tester's case |
| Date each claim, and each refill | It would tell those apart, but changes the wire and the stored record, and helps no backup that exists |
| Vouch for the last closed slot | Its bids may still be on their way to the disk |

**Test.** `TestVotersThatWereRefilledBeforeTheirBackupsKeepTheTraces` is expected to fail.

**Fixed** by [slots' records](../slot-records.md), which a backup has with their proofs, and the test passes. `tollgate backup` waits for the slots that had closed.
A slot that was still open at the backup is 410 once it has expired, if every copy of its record is gone. Slots that an earlier release had already left without proof stay 410, but their rows are now repaired.
