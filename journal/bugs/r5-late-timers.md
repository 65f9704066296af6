# R5: one relay's late timers slowed its region's bids

**How it showed.** In `experiments/scenarios/late-timers.toml` one relay shares its cores. A best bid took 588 ms at p99, and 12 bids were stored a slot. An earlier release took 224.

**Cause.** [S7's rest](s7-overload.md) put grants 400 ms apart whenever the scheduler's timers were 3 ms late, though bids were not what made them so.

**Fix.** Late timers narrow [the window](../measured-window.md) only while over a third of the voters have full cores. The same seed now takes 266 ms, with 77 bids a slot.

**Tests.** `TestLateTimersHoldBidsBackOnlyIfManyVotersHaveFullCores`. The test that it replaces required the 400 ms.

**Failed attempts.** The window's entry has them.
