# A23: damage just after a crash passes for a torn write

**Partly fixed.** A tester, a model, showed it on running relays, also of v0.6.0. A voter was killed within a second of storing bids, and its newest pack was damaged or removed before it restarted.
While their other holder was down, the slot's list was `200 []`. When that holder returned with its archive failing, and was wiped with `REPAIR` at 0, all 6 acknowledged bids were lost.

**Cause.** The index is synced about once a second. A start stopped at the first bad record beyond it, and reported no loss, so the voter passed for whole.

**Fix.** Each sync of the index names the pack that is to be used next. The disk counts as having lost bids if that is missing, or if a record that cannot be replayed, or a later one, has a sound entry.
To doubt every disk after a crash would slow each restart of a quorum.

**Test.** `TestALossJustAfterACrashIsNoticed`.

**What is left.** Within that last second, a pack that is cut short, or damage to the very last record's length or entry, still looks like a torn write. A second pack that is begun within it is not named.
That test's last case is expected to fail.
