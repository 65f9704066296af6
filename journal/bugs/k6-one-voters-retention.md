# K6: what one voter's retention deleted was not repaired

**Found by** a tester of storage (a model), on running relays of 5c96102.

**How it showed.** One voter of three set `retention`. Then 15 to 19 of 27 bids had one copy with `REPAIR` 0, and a wipe lost 10 to 13.

**Cause.** Nothing started an audit of the deleted slots.

**Fix.** A voter stops counting an expired slot's bids as copies, audits the slot, and only then deletes it. Inventories claim one slot less than is kept, or voters with equal retention would restore each slot in the moment between their deletions.

**Tests.** `TestRetentionDeletesNoLastCopyThatOthersWouldKeep`, `TestRetentionWaitsForAnAuditOnlyWhileTheDiskHasRoom`, `TestWhatOneRelayDeletesIsPendingAtOnceAndRestored` and `TestRelaysWithOneRetentionRestoreNothingThatTheyDelete`.

**Failed attempts.** The first fix audited a slot after its deletion. A voter then still deleted last copies while their other holder was being refilled.

**Cost.** With `retention`, each voter audits one more slot in every slot. The folder grows past its retention while an audit of its oldest slots is due or stuck. A disk that is full or failing deletes without the audit, so that the voter can store bids again.
