# R4: a Gloas header that was asked for early in its auction took over 200 ms

**How it showed.** With no fault, over 1% of Gloas header requests took over 200 ms. They came early in the slot.

**Cause.** A bid was signed only on a read of a quorum's preferences from the last second. A loop made those reads within a third of a slot of the slot's start. Any other request made its own, and then looked for the winner again.

**Fix.** The slot's terms come in [the replies that prove freshness](../notices.md), so no header reads a table's quorum.

**Measured.** Five relays played four slots on four cores of a busy machine, once with each build. Before the fix 6 of 264 header requests were refused or took over 200 ms, and the run broke P5. After it, P5 held on the same 264.

```sh
tollgate devnet --scenario gloas --slots 4 --seed 4102 --set chain.slot_length=12s --set chain.reorg_rate=0 --set chain.reorg_back_rate=0 \
  --set traffic.steady_ms=9000 --set traffic.burst_rate=1000 --set traffic.whole_body_share=0 --set traffic.probes.quiet_rounds=8
```
