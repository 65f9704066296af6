# H5: one failed write during an expiry hung a relay's store for good

**How it showed.** A tester (a model) made some syncs fail for a few seconds, on running relays. Once, `/status` still hung 80 s later, signed blocks got no answer, and its peers' repair was stuck. It did not recur in 160 more tries, and there was no stack.
A database that excised keys while its syncs failed at random then hung in 27 of 40 runs. That it was the tester's hang is inferred from the symptoms.

**Cause.** Pebble put each excision in its queue of flushes. Once the fuse had blown, the flush before it was discarded, so the excision could not read that table, and was tried again for ever.
The expiry waited for it, the reopening waited for the expiry, and every reader waited for the reopening. A reopening that replayed an excision could hang in the same way.

**Fix.** An excision waits for the flush and is then applied directly, so that it returns its error.

**Test.** `TestAnExcisionEndsWhicheverOfItsWritesFails` hung before the fix.

**Wrong guesses.** Failing syncs with no excision hung nothing in 60 runs. No test of the store took the database's read lock twice.
