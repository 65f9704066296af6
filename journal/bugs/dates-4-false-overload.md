# Beneath a replaceable leader, a beaten bid got `overloaded` (fixed)

**Found by** a tester (a model), on running relays of v0.7.0.

**How it showed.** A firm bid waited 2 s at an idle simulator while a rival raised better ones, and was told that the simulator was busy.

**Cause.** Each better bid held its turn back, but only news of the auction's leader ended the wait, and the leader was not firm.

**Fix.** Admission tells the simulators' queue of each firm bid that is stored, as it does its own queues. The wait for a blob check hears the same news. It costs nothing.

**Test.** `TestABidThatWaitsForItsSimulatorIsOutbidBeneathAReplaceableLeader`, and a mutant.
