# A25: a longer `retention` ended the repair of old traces

**Found** by a tester, a model, on running relays. Bids were set to last as long as traces, and two voters were wiped in turn with `REPAIR` at 0. 3 of 3 slots got 410.

**Cause.** Equal periods were taken to mean that no row had outlived its bid.

**Fix.** Tenures and mending also go on while more has lapsed than the period in force explains.

**Test.** `TestTracesAreStillMendedOnceBidsAreKeptForEver`.
