# A demand that no relay could meet (the test was wrong)

**How it showed.** Seed 250099000043 failed `progress`. In a slot of 1.2 s a healed bare quorum got a block 220 ms in, and never released it.

**Cause.** That quorum needed a region 180 ms away, so its votes came at 401 ms. Attestations were due at 400, and P6 lets no payload leave after that. The relay was right to refuse.
The demand was made of any block that came 50 ms before that deadline, which is a 24th of the slot. In a 12 s slot the same 24th is 500 ms. The simulator shortens slots and not links.

**Wrong guess.** The trace seemed to show the votes after 91 ms. Those are the times at which they were sent.

| Option | Verdict |
|---|---|
| Demand no delivery so near the deadline | Fewer demands |
| Draw longer slots | Every seed changes, and runs take longer |
| **Put that one slot's attestations off, until two of its longest round trips are left** | Chosen. Every delivery that was demanded still is, in less time than a 12 s slot gives |
