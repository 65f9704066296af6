# Status said to start a relay that already ran on its new key

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** One voter's peer key was rotated, and every voter was then restored from a backup older than that. The others waited, and status said to start the rotated relay, which was running.

**Cause.** The restored folders hold the old roster, in which that relay is its old key. The note named it by name alone.

**Fix.** The note says that it can answer only on its old keys: put them back until the change takes over again, or name it in `tollgate recover --without`. On running relays both ways ended with every bid read back.

**Test.** `TestAVoterThatWaitsForAnOldKeySaysSo`.

**Failed attempts.** None.

**Cost.** None.
