# E25: a bid that had failed its simulation was listed as delivered

**Found by** a tester (a model), on running relays of c3ed6385. [X11's](x11-no-row-after-an-outage.md) fix caused it.

**How it showed.** A block that paid 200 was bid here at 900, and got `simulation_failed`. Another relay sold it, and every relay here rebooted in that slot. It was then listed at 900, with `sale_inferred`.

**Cause.** With no valid bid, the row was made from a staged copy. The reboots had taken the memory of its failure.

**Fix.** Only a bid that is known to be valid gets such a row. The tester's case passes.

**Test.** The case "unchecked" of `TestAPublicBlockIsPerhapsDeliveredOnlyIfNobodyKnows`, which failed first.

**Cost.** A Gloas block has no row if every machine loses power before any has synced either its sale or its bid's validity.

**A regression.** A second tester showed that a pledged block which was sold before its verdict then had no row. A pledged copy counts again, which the case "pledged" failed without.
So a pledge that failed, and whose block another relay sold, can still get such a row.
