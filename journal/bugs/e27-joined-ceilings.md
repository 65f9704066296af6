# E27: refused raises can end a bid that nothing lowered

**Found** in the design of [E21's fix](e21-lowering-overtaken.md), and shown in the simulator. It has not been shown on running relays.

**Cause.** Past 16 ceilings a relay joins two into one, with the later sequence and the lower value. That also ends a bid between them, which the relay cannot see while another is checking it.

**Test.** `TestManyRefusedRaisesEndNoBidThatAnotherRelayIsSimulating` is expected to fail. With 16 refusals the bid is served, and with 21 the answer is no bid.

**Not tried.** A lane that is full could answer `overloaded`, which promises nothing, and seek no ceiling for that offer. It would hide the true reason from the builder.
A builder that raises past a limit would meet that in every slot, after 16 offers, and its gateway would then try each other relay. `TestABuilderThatRaisesPastALimitKeepsItsBidAndSwellsNoPull` forbids both that and more ceilings.
Another way is to mark a joined ceiling, and have a relay answer `unavailable` for a bid that only such a one ends. The voters would also have to spare a bid that was acknowledged first.
