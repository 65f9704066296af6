# E24: one reboot listed a block that another relay had sold

**Found by** a tester (a model), on running relays of c3ed6385. [X11's](x11-no-row-after-an-outage.md) fix caused it.

**How it showed.** A block was bid here and sold elsewhere, and one voter of three rebooted in its slot. Another was cut off later. Every relay then listed the block as delivered, with `sale_inferred`.

**Cause.** The row was written unless a quorum denied the sale, so a silent voter counted as one that had forgotten.

**Fix.** A sale has a quorum's votes, so the row now needs a quorum that replies and cannot deny it. While a silent voter decides that, the voter looks again later. The tester's case passes.

**Tests.** `TestASilentVoterIsNotTakenToHaveForgottenASale` and `TestABlockSoldElsewhereHasNoRowAfterOneRebootAndACut`. Both failed first.

**Cost.** After a true loss of power, the row waits until a quorum of the voters that lost it is back. A second tester (a model) showed that on running relays.

**Its value.** The same tester saw such a row state the higher of two values at which its block was bid. It now has a mark of its own, and only `likely_value`. `TestASupposedSaleOfABlockWithTwoValuesStatesNeither` showed that first.

**What is left,** under X11. A voter that has only restarted since cannot deny the sale either. So one reboot gives the row if most regions restart before that voter asks, as the tester showed.
`TestABlockSoldElsewhereHasNoRowAfterOneRebootAndRestarts` is expected to fail. No field of a reply tells a restart from a reboot once the slot has left the window.
A new one could go by the `sales` folder, and was not built: a wiped voter's is empty, so it would deny a true sale.

**Since.** No row is guessed from the chain any more, which ends this and its costs: see [sales.md](../sales.md).
