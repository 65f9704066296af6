# A follower that was promoted while stopped was taken for a wiped voter

**Found by** a tester of the fixes to the tables (a model), on running relays.

**How it showed.** With one other voter down, a quorum with intact disks took no bids, and status did not say why. Status was as silent when a voter's registrations were corrupt and another voter was down.

**Cause.** The fix of [T4](t4-repair-ignores-tables.md) let only voters' copies become whole.

**Fix.** A follower's copy becomes whole once it has been compared with that of a voter which agrees that it has no seat. A voter with a damaged table must still wait, since a registration may be only on the voter that is down. Status now names the table, the voters and `tollgate recover`.

**Test.** `TestAFollowerThatWasPromotedWhileStoppedIsNoWipedVoter` and `TestACopyThatMayHaveForgottenCountsOnlyOnceRefilled`.

**Failed attempts.** None.

**Cost.** None.
