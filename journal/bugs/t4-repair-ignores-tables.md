# T4: `REPAIR` 0 ignored the tables, so wipes by the runbook lost registrations

**Found by** the testers of storage and of rosters (models), on running relays of 5c96102.

**How it showed.** Three voters were wiped in turn, each once `REPAIR` was 0. Between a third and five sixths of the registrations were gone everywhere.

**Cause.** `REPAIR` counted only bids. A table did not know that it was refilling.

**Fix.** A new database is marked as partial, and so is one that was damaged or is in a folder that may be a copy. It is whole once it has been compared with whole copies that meet every quorum, or with every voter's, less those that `tollgate recover` names. Until then it counts in no read. A table counts in `REPAIR` until it has been compared in that way since the start and since the last change of voters, and seats wait for that too.

**Test.** `TestACopyThatMayHaveForgottenCountsOnlyOnceRefilled`, `TestAnOperatorCanLetARefillDoWithoutAVoter` and `TestSeededFaults`.

**Failed attempts.** None.

**Cost.** While one voter refills, a quorum of the others is needed. With three voters, losing a second during the refill stops bids until it is back.
