# A relay that refused every header said that it served them

**Found by** a tester of the operator's tools (a model). It came with this release's rule that no header is served unless its block can be delivered.

**How it showed.** With most voters' disks failing or stalled, every header got 503. Yet `/eth/v1/builder/status` was 200, and with stalled disks `tollgate status` said "ready".

**Cause.** No check knew of that refusal.

**Fix.** The status takes the refusal from the code that gives it, as the problem `cannot_deliver`. That also covers Gloas's lack of signers.

**Tests.** `TestEachFaultIsNamedAndRaisesItsAlert` has it on running relays, and `TestEachFaultHasItsProblemsAndNoOthers` in a unit. The tester's two cases and their control pass.

**Failed attempts.** Putting it in the protocol's own readiness passed the simulator, but was undone: roster changes go by that, and one may be the very remedy.

**Cost.** None.
