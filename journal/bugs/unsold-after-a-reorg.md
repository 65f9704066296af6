# A slot went unsold after a reorg, on full cores

**Found by** a tester (a model), in one run of nine. Three regions voted, one voter was stuttering, and the reorg came 1,286 ms before the slot.

**What the record shows.** The healthy relays took the new parent at once, and truly answered "no bid" to each request. Only one valid bid on it reached a voter before the slot began.

| From the slot's start | What happened |
|---|---|
| -900 to -400 ms | The voters agree on a new roster, so no bid is pledged |
| -778 ms | The bid is sent. Its simulation takes 600 ms |
| +100 ms | The proposer asks for the last time. It meant to go on until +300, but had no CPU |
| +368 ms | The bid is served |

**Cause.** The relays had 278 ms for all but the simulation, and took 546. The cores were full: the tester's own client needed 102 ms at the median just to write a request, against 1 ms in other runs.
Beyond its simulation, a slot's median bid was answered in 340 to 1,038 ms in that run. In two later runs with CPU to spare it took 90 to 201.

**Outcome.** Nothing in the handling of the reorg was at fault, and nothing was changed. This is a mild case of [S10](s10-collapse.md), which is open. Two gateways sent this bid to relays four times in all, since a slow simulation looks like an overdue answer.

**Not tried.** Pledging during the change would have sold the slot, but would bring back [K20](k20-pledge-at-a-change.md).
