# K14: a start exited on an almost full disk or a corrupt table, and a refused start marked a folder

**Found by** testers of storage and of repair (models), on running relays of 5c96102.

**How it showed.** With 32 to 512 KB free a start exited as it opened the registrations. One flipped bit in the builders' table ended a start too. And a start on a running relay's folder was refused only after it had marked that folder as format 3, so the earlier release could not start again.

**Cause.** Only the store of bids waited for the disk. The builders' list and the stake book read their records after the database had opened, where corruption is not set aside. The store wrote its markers before it took its lock.

**Fix.** Every part of the data folder opens through `awaitDisk`, which also applies `retention`. Tables read their records as part of opening. The store takes the index's lock first.

**Tests.** `TestARelayStartsOnACorruptTableAndRefillsIt` and `TestAnOpenThatIsRefusedChangesNothingUnderARunningRelay` fail without the fix. `TestAStartWaitsOutFaultsOfTheDiskAndNoOthers` covers the wait. That every part uses it was shown only on running relays, since a test cannot fill a disk without privileges.

**Failed attempts.** Taking the lock first kept `retention` from freeing a disk with no room for the lock's file, which `TestRetentionFreesADiskWithNoByteLeft` caught. In that case old packs now go first.

**Cost.** None.
