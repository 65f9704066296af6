# E28: a refused lowering can be missed on a parent that one relay knows

**Found** in the design of [E21's fix](e21-lowering-overtaken.md), and shown in the simulator. It has not been shown on running relays.

**Cause.** Only eight parents with no auction get ceilings, whichever builders named them. On a ninth the refusal is final once a quorum has known of no auction for 500 ms.
But the bid's own relay may know the auction, and still be checking the bid.

**Test.** `TestARefusedLoweringEndsABidOnAParentThatOnlyItsOwnRelayKnows` is expected to fail. The refusing relay crashes after its answer. It passes if no other parent has a ceiling.

**Not tried.** A refusal that can get no ceiling could be `unavailable`. A bid for a slot that is far off would then never get its true reason.
