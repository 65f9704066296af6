# W10: `repair_pending` hid a refill's work (fixed)

**How it showed.** While a wiped voter refilled, `repair_pending` read 2, and 25,000 bids had one copy.

**Cause.** A span of slots that an audit had yet to list counted as one, however many bids it had.

**Fix.** Each voter counts its copies in such a span, and estimates them past a limit (`payload/store/count.go`). The audit keeps those counts with its backlog (`core/repair/backlog.go`).

**Tests.** `TestPendingIsTheWorkThatARefillHasLeft` and `TestACountGoesByTheNewestSlotsOnceItHasReadEnough`.

**Later.** A wiped or restored voter read 0 as soon as it could vote in the *next* slot, about half a second before it could in the open one. Wiping another voter then lost a signed slot.
It now counts until it votes in the newest auction. So it also stays at 1 for the slot that voters sit out when they reboot together. `TestAWipedVoterLacksAWitnessUntilItVotesInTheOpenSlot` failed before.
