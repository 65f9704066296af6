# stake 7: after an outage a theft is reported for one slot (fixed)

**Found by** a tester (a model). On running relays it never lasted the minute that its alert waits. Thefts from a builder that the network had left were not reported at all (U7).

**Cause.** The audit that found a stray also settled its slot, and only the audit remembered it.

**Fix.** A stray is a note in [the stake's history](../stake-history.md), written in one batch with the book. `resume-stake` accepts it. Blocks of former builders are judged too.

**Cost.** A false report would now last until it is accepted.

**Test.** `TestAStrayIsReportedUntilAnOperatorAcceptsIt`, and the simulator's check `stake-strays`.
