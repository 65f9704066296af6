# A flipped bit in a table's log dropped confirmed records, and the copy still counted

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** Two of three voters confirmed a new fee recipient. One stopped, and a bit flipped in the other's `registrations/*.log`. A slot was then sold to the old fee recipient, and `REPAIR` was 0.

**Cause.** Pebble takes a bad checksum in its newest log for a write that a crash cut short. It drops that write and all later ones, with no error.

**Fix.** Each write to a table's records is counted in the database and then, once that is synced, in a file beside it. A file that is ahead proves a loss, and the copy is refilled before it counts.
So is one whose manifest does not read to its end.

**Tests.** `TestACopyWhoseLogHasLostAWriteIsNotWhole`, and `TestACopyWhoseManifestHasLostAFlushIsNotWhole`, which damages each byte in turn.

**Failed attempts.** The count alone missed a flipped bit in the manifest, which costs a flush and leaves the newest count in place. A tester of that change (a model) showed it.
Pebble's newer log format was passed over, since it proves nothing about the last block of a log.

**Cost.** One small unsynced write for each commit, and a file and a key named `tally`, which earlier releases ignore. The file may be behind after a power loss, so damage to the log's last seconds then still passes for a torn write. A manifest that a crash did tear costs a refill.
