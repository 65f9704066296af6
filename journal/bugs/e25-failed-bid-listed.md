# E25: a bid that had failed its simulation was listed as delivered

**Found by** a tester (a model), on running relays of c3ed6385. [X11's](x11-no-row-after-an-outage.md) fix caused it.

**How it showed.** A block that paid 200 was bid here at 900, and got `simulation_failed`. Another relay sold it, and every relay here rebooted in that slot. It was then listed at 900, with `sale_inferred`.

**Cause.** With no valid bid, the row was made from a staged copy. The reboots had taken the memory of its failure.

**Fix.** Only a bid that is known to be valid gets such a row. The tester's case passes.

**Test.** The case "unchecked" of `TestAPublicBlockIsPerhapsDeliveredOnlyIfNobodyKnows`, which failed first.

**Cost.** A Gloas or pledged block has no row if every machine loses power before any has synced either its sale or its bid's validity.
A second tester (a model) showed that for a pledge, on running relays. The fix was kept, since a false value is worse than a missing row.

Counting copies that are marked as pledged passed a unit test, but the tester's case still failed, so that was undone. The store does not keep that mark.

**Since.** No row is guessed from the chain any more, which ends this and its costs: see [sales.md](../sales.md).
