# A replaced roster tried to deliver its successor's blocks

**Found by** a tester (a model), on running relays.

**How it showed.** In Gloas, after any change of roster, each relay warned of missing envelopes that had been delivered, and the slot's record listed false refusals. In 3 s slots the old roster was retired up to 19 slots late.

**Cause.** A node left alone the slots before its first, but not those after its handover.

**Fix.** It leaves those alone too, once the handover is chosen. One that is only accepted may never take over. It costs nothing.

**Test.** `TestAReplacedRosterLeavesItsSuccessorsBlocksAlone`.
