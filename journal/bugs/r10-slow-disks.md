# R10: headers are refused just after slow disks have recovered

**How it showed.** With disks that took 2 s a sync, 172 headers were refused, 53 of them after the fault had ended. With 4 s slots and 10 s of that fault, `default` refused 10 of 208.

**Cause.** A voter votes in a slot only once its disk says that it may have. That record is written as the slot's auction opens. A sync that began under the fault
still takes its 2 s. Until a quorum's have ended, a signed block could not claim its slot, so the refusal is right.

**Not fixed.** A voter with a slow disk could record one slot ahead. But peers tell that a folder was put back by this number, so a snapshot would
pass for a power loss for two slots, where it now can for one. A power loss would also cost one more auction. Neither is worth these refusals.

**Tests.** `TestHeadersAreSignedASecondAfterSlowDisksHaveRecovered` is expected to fail.
