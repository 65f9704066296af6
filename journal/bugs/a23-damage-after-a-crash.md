# A23: damage just after a crash passes for a torn write

**Open.** A tester, a model, showed it on running relays, also of v0.6.0. A voter was killed within a second of storing bids, and its newest pack was damaged or removed before it restarted.
While their other holder was down, the slot's list was `200 []`. When that holder returned with its archive failing, and was wiped with `REPAIR` at 0, all 6 acknowledged bids were lost.

**Cause.** The index is synced about once a second. A start stops at the first bad record beyond it, and reports no loss, so the voter passes for whole.

**Not tried.** Report a loss if a sound record follows a bad one, and note each pack's name before it is used. To doubt every disk after a crash would slow each restart of a quorum.

**Test.** `TestALossJustAfterACrashIsNoticed` is expected to fail.
