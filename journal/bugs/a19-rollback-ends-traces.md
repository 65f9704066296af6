# A19: going back to v0.6.0 and up again ended a restored voter's traces

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c. No release had this.

**Cause.** v0.6.0 rewrites the tenures without the first holders' claims.

**Fix.** A second key has a copy, from which the next upgrade takes them back.

**Test.** `TestTenuresOutlastARollback`.

**Cost.** One more small write with each change of the tenures.
