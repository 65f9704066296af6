# R7: `outbid` took 325 ms at p99

**How it showed.** After [C7's first fix](c7-false-outbid.md), 40 relays answered bids in 325 ms at p99, where they had taken 175. A stream of 20,000 bids a second got up to 26% `overloaded`.

**Cause.** Every beaten bid waited for a quorum's news. One that had first queued for a grant joined the back of that line, behind bids whose news was due later than its own.

**Fix.** Beaten bids wait in order of arrival. A bid that names its beacon root does not wait at all, and the lab's streaming builders name theirs.

| Change | Run | Before | After |
|---|---|---|---|
| The order, as a prototype | The one that showed the bug | p99 325 ms | p99 190 ms |
| Named roots, on top of the order and together with [notices](../notices.md) | [R4's](r4-early-gloas-headers.md), once with each build | Median 130 ms, p99 194 | Median 81 ms, p99 187 |

In the second run a quarter of the answers are acknowledgements, which take 199 ms at p99. Neither the 40 relays nor the fast stream has been run with both changes.

**Test.** `TestABidThatNamesItsRootIsOutbidAtOnce`.

**Not built.** A gateway does not name the root for a builder that gives none. It would have to read and hash every block before it offered the trace.
