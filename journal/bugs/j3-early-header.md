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
