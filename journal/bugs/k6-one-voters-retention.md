# K6: what one voter's retention deleted was not repaired

**Found by** a tester of storage (a model), on running relays of 5c96102.

**How it showed.** One voter of three set `retention`. Then 15 to 19 of 27 bids had one copy with `REPAIR` 0, and a wipe lost 10 to 13.

**Cause.** Nothing started an audit of the deleted slots.

**Fix.** A voter audits the slots that it deletes, and they are pending from before the deletion begins. Inventories claim one slot less than is kept, or voters with equal retention would restore each slot in the moment between their deletions.

**Tests.** `TestWhatOneRelayDeletesIsPendingAtOnceAndRestored` and `TestRelaysWithOneRetentionRestoreNothingThatTheyDelete`.

**Failed attempts.** None. Auditing before the deletion was not built, since a stuck audit would then fill the disk.

**Cost.** With `retention`, each voter audits one more slot in every slot. Where retentions differ, a bid is a copy short from the deletion until its repair.
