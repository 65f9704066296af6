# A failed bid was served if its twin had another sequence (fixed)

**Found by** a tester (a model), on running relays of v0.7.0. The same fix ends [the last case of the failed twin](failed-twin.md), U11.

**How it showed.** One invalid bid was pledged at a slow relay with a sequence, and failed at another as a firm one. It won dates 1.06 s after `simulation_failed`.

**Cause.** The withdrawal was a cut at the failed sending's own sequence. A relay that knew of no collateral withdrew nothing.

**Fix.** At level 9 the withdrawal names the signed bid. It is kept and spread as a ceiling is, until the slot ends, and each relay cuts every pledge of that bid. It makes no lane, so a relay can issue one for a builder that it knows no collateral of.
A cut at the highest sequence would have needed no new level, but ends bids that have passed.

**Cost.** In a network with no collateral, `simulation_failed` for an unstaked bid now takes a round trip. So that a flood cannot load the voters, a relay does that for 8 bids a slot of each such listed builder, and 8 of all unlisted ones.
Past that, U11 can still show for a builder whose collateral is being raised just then. Level 8 behaves as v0.7.0 does.

**Tests.** `sim/failed_twin_test.go`, and three mutants. `P9-withdrawn` no longer excuses another sequence at level 9.
