# X14: new voters' tables counted without the old voters' writes

**Found** by a model that read the records. The simulator had assumed that a roster retires only once its successor has its writes. Without that assumption, a quorum's read missed a confirmed write.

**Cause.** Once the old roster had no slots left, new voters counted after 2 s, though they had never reached the old ones.

**Fix.** They wait for the roster just before until they have its writes, from its voters or from a copy that has them. A restart finds that roster among those that are yet to be drained.
Holding the retirement back instead would keep a second node running for no slot.

**Test.** `TestTablesWaitForAnOldVoterThoughItsRosterIsRetired`, and a mutant. With this fix no seed under 3,000 caught the mutant of a comparison that outlives its copy, so that now has a story. It has not been shown on running relays.

**Cost.** If the old voters are lost before any new one has their writes, reads are refused until they return or are given up with `tollgate recover`.
