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

## The same for drawn proposers

`P4-delivered` failed on three collateral seeds of 1,000 at 7724d881, and on 8100100 at 8188f308. It is older than [agreeing beside the copy](../beside-the-copy.md): at 371d8588 four of 1,077 failed it, though those were not traced.

| Seeds | Why the claim was won just after attestations were due, 400 ms into the slot |
|---|---|
| 250007200235, 250007200534, 250007200620 | The bid was pledged, and a voter had just restarted. Each lien then goes to a quorum before its vote, which takes 200 ms more |
| 8100100 | The block came 240 ms in, and its quorum was 180 ms away |

The slot now makes room for such a block too (`shortslots.go`). It gets its relay's longest round trip and 20 ms. With a pledge and a fresh voter it gets two, and the lien's write.
In a 12 s slot the worst such case was published after 508 ms from Tokyo, which `TestAPledgedBlockIsDeliveredInASecondThoughEveryRelayHasJustRestarted` holds to its second.
So on a real chain whose slots are short, a pledged block before Gloas can miss its deadline in the second after a restart.
