# L10: verdicts lose their ranking for two seconds

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** From 2 s to 4 s into a slot, a verdict has `ranked: false`.

**Cause.** An auction counts as public while it is served or once it is closed, and there is a gap between those.

**Open.** No fix has been tried.

**Test.** None yet.
