# E28: a refused lowering could be missed on a parent that one relay knows

**Found** in the design of [E21's fix](e21-lowering-overtaken.md), and shown in the simulator. It has not been shown on running relays.

**Cause.** Only eight parents with no auction get ceilings, whichever builders named them. On a ninth the refusal was final once a quorum has known of no auction for 500 ms.
But the bid's own relay may know the auction, and still be checking the bid.

**Fix.** In a slot that is on sale, a refusal is final only with a ceiling. One that finds no room gets `unavailable`. A bid for a slot that is far off still gets its true reason.

**Test.** `TestARefusedLoweringEndsABidOnAParentThatOnlyItsOwnRelayKnows`, with a mutant. It now also passes if the ninth parent's refusal is `unavailable`, which tells the builder to send it again.

**A second way in.** A builder has lanes on 32 parents at most at one relay. An offer on a 33rd was refused for good at once, with no lane and so no ceiling, and the simulator served the bid that it lowered.
It now gets `overloaded`, as a valid bid there does. The test is `TestALoweringThatFindsNoLaneIsNotRefusedForGood`.

**Cost.** Once refused offers have named eight unknown parents, a replaceable bid on another waits 2 s for `unavailable`, where it got `unknown_parent`.
