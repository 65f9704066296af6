# A15: A7's fix made traces 410 after an upgrade

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c. Voters that had been refilled under v0.6.0 disowned one period of traces before that refill. No release had this.

**Cause.** An old folder first asked what it had missed as it was upgraded. The answers included all that had expired since, and its tenure was cut to fit.

**Fix.** An answer cuts a tenure that has begun only if it is beyond what today's `retention` would have deleted.

**Test.** `TestWhatHasExpiredSinceARefillWasNotMissed`.
