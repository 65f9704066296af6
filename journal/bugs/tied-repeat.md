# A failed change of terms undid a repeat of its rival (fixed)

**Found by `TestTermsAreKeptAmidFaults`,** once, on a loaded machine. Its seed fixes the script but not the order of goroutines. Seed 0's first ten slots then failed in 1 of 475 runs, and about 580 other runs, one for each seed, passed.

**How it showed.** A validator signed two terms under one timestamp: none, and one trusted builder. Both got 503. A quorum had the first, and one relay had the second. A sidecar then asked for no terms, and got 200. The second spread and won the tie, so the next slot was judged by it. That breaks P8.

**Cause.** A repeat keeps its record's date, unless a later date is [reserved](f2-undone-terms.md). But rivals that begin together can reserve one date, and then the higher value wins. The reservation did not show that there were two. Two changes by token do it as well, in one millisecond or behind a date from a fast clock. v0.6.1 has the same condition in its code.

**Fix.** A reservation has its record's value, so the highest one bounds every record that any relay has. A repeat keeps its date only if no reservation beats its record. Otherwise it is a change, or is refused if the terms are signed. A signature makes the same test, which replaces the byte that marked a token's reservation.

Only the last option was built.

| Option | Outcome |
|---|---|
| Date every repeat anew | A write for each validator in each epoch |
| Refuse a repeat that differs from the stamp | It misses two changes by token |
| A digest of the value in the reservation | Digests are not ordered as the records are, so the record that wins could stay hidden |
| The value in the reservation | Chosen |

**Cost.** Terms are stored twice, and a repeat reads both: 2 bytes more, and 48 for each trusted builder. No round trip is added. Old reservations have no value, and a repeat of their terms still keeps its date.

**Tests.** `TestAChangeThatFailedUndoesNoRepeatOfItsRival` cuts the higher rival off at each step. Before the fix it failed in every run, for each of its three pairs of writers. `TestASidecarRepeatsOneOfTwoChangesWithOneDate` catches the rule's mutant by P8's check.

After the fix, seeds 0 to 999 passed, and so did 985 runs of seed 0's first ten slots. At the old rate that alone would prove little.
