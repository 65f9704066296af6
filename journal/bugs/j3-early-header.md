# J3: a header that was served early can be lost at the change-over (open)

**Found by** a tester (a model), on three relays of v0.6.1 in Fulu. [One protocol](../one-protocol.md#a-slot-that-nobody-can-buy) has the runs.

**Cause.** No operator can close an auction on an old relay, so a header may be out for the next slot as the relays restart. `tollgate change-over` waits for a slot whose proposer has not registered, and goes ahead if two epochs have none.
The block is then lost if the restart takes over half a slot. Before Gloas it is also lost if the proposer sends it only to a relay on the side without the quorum.

None of these was built.

| Option | Cost |
|---|---|
| Wait for a gap without end | In Gloas there may never be one |
| Keep bids from every old relay for one slot, as at their proxies | Each operator must do it by hand, and one who forgets undoes it |
| A patch of the old release that can close one slot | A second rolling upgrade, before the change-over |
| The smaller side passes a signed block to the other's public port | Old relays cannot, and it does nothing for a slow restart |

**Test.** `TestAnEarlyHeaderIsDeliveredAcrossAChangeOver` plays the change-over as a restart and as a cut. It runs no old release.

**Why this release cannot mend it.** A header can be out at [every instant](../one-protocol.md#why-there-is-no-quiet-moment), and nothing that a new program does stops an old relay from serving one.
A quorum must then be running when its block is due, and no program can bound how long an operator's restart takes. Both of the test's cases are outside P4, which needs a quorum in reach.

| Also judged, on paper | Why not |
|---|---|
| Make a gap, by an operator's token that sets the next proposer's terms to accept no bid | It overwrites that proposer's own terms and token, for good |
| Pass over a slot whose header some relay has served, for up to two epochs | Each relay's command would decide alone, and a header can still be served in the last half second |

**What is checked.** On v0.6.1's program under load, with regions that change over in three slots, `change-over` sold 8 of 8 slots with no violation: twice in Gloas with stake at level 6, and once in Fulu at level 7.
Every proposer there has registered, so those runs had no gap. They restart each group together, and their proposers do not ask early.
