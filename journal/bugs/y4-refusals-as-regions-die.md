# Y4: healthy relays refused dates just after regions died

**Found by** a reader (a model), in [earlier measurements](../cheaper-words.md#faults-that-strike-a-settled-network).

**Cause.** While every voter spoke, words led the clock by up to 100 ms. That is more notice than a bid gives, so voters often differed, and counted on the rest to settle it.
They shortened the lead only once a voter had been silent for 250 ms. Dates that were spoken for by then [could not be settled](r13-tied-words.md).

These are simulated, on Kestrel's links. Two regions of five die after 3 s of calm. Waits are those of a healthy network, at p50 and p99, in ms.

| The lead is 30 ms | Refused of 17,700, a bid every 25 ms | Of 28,400, every 200 ms | Wait with no bids | Every 200 ms | Every 25 ms |
|---|---|---|---|---|---|
| After a silence, as before | 72 | 108 | 0, 40 | 0, 67 | 16, 86 |
| Also while bids are being stored | 0 | 78 | 0, 40 | 37, 92 | 35, 74 |
| Always | 0 | 0 | 41, 79 | 41, 82 | 38, 75 |

**Fix.** The last row, which also leaves one rule in place of two.

**Test.** `TestNoDateIsRefusedWhenRegionsOfASettledNetworkDie`, which failed first.

**Cost.** A request that arrives at its date waits up to about 40 ms more at the median, and so takes the node's lock more often. A stamp that only some voters get can still tie them, which is R13.
