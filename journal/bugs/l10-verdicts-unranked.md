# L10: verdicts lose their ranking for two seconds

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** From 2 s to 4 s into a slot, a verdict has `ranked: false`.

**Cause.** An auction counts as public while it is served or once it is closed, and there is a gap between those.

**Fix.** It counts as public from the last call for headers.

**Test.** `TestABuilderLearnsWhyItsBidLostOrThatNobodyCanTell` asks in that gap, and fails without the fix.
