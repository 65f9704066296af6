# V6: the documents contradicted each other in 17 places

**Found by** a reader who listed every promise of 5c96102 (a model).

**Cause.** Each page was written with its feature, and a later limit went only into the developers' pages.

| Subject | How it was settled |
|---|---|
| Wrong answers, and "never" of abandoned parents | [C1](c1-first-node-hides-reorg.md) to [C5](c5-reorg-in-a-gap.md) made the promise stronger. What is left is among the README's known issues, to which the promises now link |
| Never lost | The README names `retention` and the loss of every copy. Neither can be promised away |
| One winner | The promises name the date's window. The rest is [C11](c11-two-winners-for-a-date.md), which is open |
| The payload's second | Open, as [S7](s7-overload.md) and [D13](d13-late-payloads.md) |
| Gloas set-up | Status, doctor and the runbook say to do it after the fork. The page says that it restarts each relay |
| Late envelopes | Both were true: a block that is signed after attestations are due has no votes. The checker's page says so |
| Delivered and received rows | [T5](t5-lost-delivered-row.md) and [T9](t9-missing-received-rows.md) made the stronger promises true. [T11](t11-recorded-value.md) is partly open |
| Bad registrations, the head start, getHeader's wait | The proposers' page has the limits that the developers' pages had |
| Blob privacy | Every page says that a blob's holder can tell. That is open, in [D14](d14-limits-of-trust.md) |
| Roster changes miss no slot | That needs a quorum of each roster, and the page says so |
| The first start after an upgrade | The table in the recovery page has it |
| One-way links | They carry traffic until the keys are replaced, and then count as cut, which calls now [go round](n-calls-round-a-cut.md) |
| An auction announced during an outage | The checker still owes it. It is open, as [C15](c15-lost-preferences.md) |
| The figure for uneven traffic | The README's range includes the run of 1,702 ms |
| Waiting bids, read-backs and `*.corrupt-*` files | The pages give the same figures and advice |

**Tests.** `TestTheKnownIssuesAreTheTestsThatAreExpectedToFail` keeps the README's list and the marked tests alike. Nothing tests the wording.

**Failed attempts.** None.

**The small limits** that were listed with these break no promise, and the pages state each. While a voter is down, a signed block for another network's bid gets `unavailable`, since that voter may have the last copy.
A client that sends before it reads can miss a refusal, but never a 200. A subscriber that sends no ping cannot tell at once that a relay has lost power, and the stream's page now says what to do. A restart no longer falsifies [a slot's story](v4-slot-stories.md).
