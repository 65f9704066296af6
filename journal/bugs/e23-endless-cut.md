# E23: a cut that never won held up a change of roster

**Found by** the simulator at c3ed6385: `progress` in seed 500041000049, and `bounded` in five more, among them 750041000012.

**How it showed.** A relay refused a lowering while it was cut off, and a new roster then took over. It asked the old roster's voters for that cut until the run ended, 37 s later.
A roster's node is retired only once it is idle, so the change never finished at that relay.

**Cause.** Since [M25](m25-held-to-a-lowered-bid.md), a refused offer's cut was tried again until its slot left the window. The window of a relay that is cut off, or of a roster that has ended, need not move.

**Fix.** No such cut is begun once the slot's attestations are due, when no header is served any more. Those seeds pass.

**Test.** `TestARelayThatIsCutOffGivesUpALoweringOnceItsSlotIsOver`, which failed first.

**Cost.** None.
