# W9: the live page showed two winners at 40% loss (fixed)

**How it showed.** The page said that relays had named different winners.

**Cause.** There were two ways, and the one split below was not traced to either. The page's question could take over 150 ms to arrive, and the relay then took its date for a wrong clock and answered as of now.
Or lost stamps could split a date, as in [C11](c11-two-winners-for-a-date.md).

**Fix.** The page's date is by a relay's clock, so it binds however late it comes (`Query.Exact`). Voters' words end the other way.

| `default` with `network.loss = 0.4`, eight slots, one run of each | Before | After |
|---|---|---|
| Rounds of five live pages with two winners, of 265 | 1 | 0 |
| Proposers' rounds with two winners, of 240 | 0 | 0 |
| Headers refused, of 2,528 | 1 | 0 |
| getHeader in the burst, p50 and p99 | 16 and 101 ms | 45 and 107 ms |
| Slots sold | 8 | 8 |

A first try used a `degrade` fault on `relays = ["all"]`. That has no far side, and so lost nothing.

**Tests.** `TestAnExactQueryIsNeverAnsweredAsOfNow`. The simulator's races lose up to 60% of packets, and that excuses no split.
