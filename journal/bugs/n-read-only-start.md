# A relay that started on a read-only disk exited, and blamed another relay

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** The start ended with `is another relay using it?` and `read-only file system`, and the relay stayed down once the disk was writable.

**Cause.** A start waited only on EIO and ENOSPC, and every failure to take a lock was worded as a rival.

**Fix.** `kv.IsDiskFault` adds EROFS and EDQUOT, and decides both the wait and the wording.

**Tests.** `TestADiskThatTakesNoWritesIsNotTakenForAnotherRelay` and `TestAStartWaitsOutFaultsOfTheDiskAndNoOthers`.

**Failed attempts.** None.

**Cost.** None.
