# F4: one wrong clock locked a validator out of signing terms

**Found by a model tester.** A cut-off relay dated terms a day ahead. Signed terms were then either stale or too far ahead.

**Cause.** A relay with no peers takes its own clock as network time, and stored that.

**Fix.** Only a ready relay dates terms. Terms that are already dated over 15 s ahead give way to any signed in the last five minutes, if those are later than the stamp. A change by token moves the stamp in that case, so no replay undoes it.

**Test.** `TestAnUnconfirmedClockDatesNothing` and `TestTermsDatedADayAheadGiveWayToANewSignatureButToNoReplay`.

**Cost.** A relay that is not ready answers a change of terms with 503. v0.6.0 leaves no stamp, so terms signed just before it misdated a change can be replayed for five minutes.
