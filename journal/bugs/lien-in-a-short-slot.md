# A short simulated slot left a lien no time (the test was wrong)

**Found by** `simulate replay 750000000000` at 88771354, which broke `P4-delivered` with no fault.

**Cause.** A pledged block came 1.8 s after the voters had started, so each took its lien to a quorum, for 200 ms. The votes came just after attestations were due in a slot of 1.2 s.
[Short slots make room for that](short-slots-in-the-simulator.md), but did so only for about a second after a start. A relay takes liens to a quorum for six.

**Fix.** 43ab69724 makes room for as long as the relay needs it. That one line, applied at 88771354, has the seed pass. The delivery is still demanded.
