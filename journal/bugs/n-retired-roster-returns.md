# A rebooted voter took a retired roster back from a stale peer

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** One voter missed a change. The others later rebooted on intact disks, just after it started. `REPAIR` stayed at 1, old received bids got 503, and the next change waited.

**Cause.** After a reboot a relay knows of no slot that is over, so no roster looked too old to adopt. Going back to it marked the disk as refilling, and its long-gone leaver was then needed.

**Fix.** A relay that has [traced the past](n-unseated-knower.md) of its oldest roster adopts no earlier one.

**Tests.** `TestARebootedRelayTakesNoRetiredRosterBackFromAStalePeer` fails without the fix. The tester's case now passes on running relays.

**Failed attempts.** None.

**Cost.** None.
