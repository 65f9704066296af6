# A33: voters that were restored from v0.6.0's backups called their newest traces expired

**Found** by an independent tester, a model, on unchanged relays of c3ed6385. Two of three voters were restored from backups of v0.6.0, whose bids had expired since. 10 of 21 slots were 410. It is what [A6](a6-restored-traces.md) left.

**Cause.** v0.6.0 keeps no first holder's claim, and a restored disk is in doubt, so it cannot earn one.

**Fix.** The first review of v0.6.0's record adds the claim that this release would have made at that record's last review. It does so only if the store had noted no loss since. A bid that turns out to have gone with no row ends its slot's claim, as it does any other.

**Tests.** `TestABackupOfV060VouchesForTheBidsThatItStoredFirst` failed before the fix. The two beside it show where no claim may be made.

**What is left.** The tester's `old-backups` still fails, with 1 slot of 22 at 410. Its backups begin a slot after the last bid, and [no backup vouches for that slot](a32-restored-after-a-refill.md).
An easier copy, whose backups begin two slots later, lost 8 of 24 slots before the fix, and none of 22 after it.
