# E27: refused raises can end a bid that nothing lowered (fixed)

**Found** in the design of [E21's fix](e21-lowering-overtaken.md), and shown in the simulator. It has not been shown on running relays.

**Cause.** Past 16 ceilings a relay joins two into one, with the later sequence and the lower value. That also ends a bid between them, which the relay cannot see while another is checking it.

**Why no join is right.** An unseen bid may lie between any two rising offers, so each offer's sequence and value must be kept. What had to stay small was the list of names in a pull.

| Option | Verdict |
|---|---|
| Answer `overloaded` after 16 | It hides the true reason in every slot. `TestABuilderThatRaisesPastALimitKeepsItsBidAndSwellsNoPull` forbids it |
| Mark a joined ceiling, and refuse a bid that only such a one ends | A good bid is still lost, and voters must spare one that was answered first |
| Join only old ceilings | A bid can be in flight for any time |
| Name ceilings by a digest for each 100 ms | Pulls are small, but each offer is a whole step in replies and checkpoints |
| **One ceiling holds a round's offers, as stairs of about 40 bytes** | Chosen. Nothing is joined |

**Cost.** A pull has one name for each 100 ms in which a relay refused raises, until a later bid is stored. Past 2,048 stairs on a parent an offer gets `overloaded`, unless it lowers a bid that is on sale.

**Tests.** `TestManyRefusedRaisesEndNoBidThatAnotherRelayIsSimulating`, which failed with 20 raises, now has 120 too. `TestABidIsEndedByTheOneOfManyRefusedOffersThatLowersIt` is the other side. Each has a mutant.
