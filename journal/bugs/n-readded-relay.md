# A relay that was removed and added again was stuck on the wrong id

**Found by** a tester of [the fix for reused ids](n-reused-id.md) (a model), on running relays. For the relay with the highest id it was a regression of that fix.
A tester of the operator's tools (a model) showed the second case.

**How it showed.**

- A relay was removed, and added again while it ran. It refused everything until it was restarted (N15). That was so even if it had not missed its removal.
- A leaver that repair still needed was started on the file that added it again. Repair waited for it, and the change waited for repair, for good.

**Cause.** The new file gives it a new id, and a run keeps the id with which it began. Peers hear a leaver only for repair, so it never learns that it has been added. Under the new id it cannot answer repair, which calls the old one.

**Fix.** Packets that are meant for its other id reach it, and do not open. Once they have kept coming for 10 s, and no peer has been heard meanwhile, it restarts on the file's id.
A relay that waits to join restarts on the old id in its folder if they keep coming for 10 s. A cut brings no packets, so it restarts nothing. Each restart is one that an operator could make by changing the file, and a wrong one is undone in the same way 10 s later.

**Tests.** `TestALeaverThatRunsComesBackWhenItIsAddedAgain` runs relays, and fails without the fix. `TestARelayThatMissedItsRemovalTakesItsNewIDOnceItIsCalledByNoOther`, `TestALeaverThatStartedOnItsNewIDGoesBackWhileTheOldIsCalled` and `TestPacketsForAnotherIDAreTimed` have the rules.
On running relays a leaver came back by itself whether it had missed its removal or not, and whether repair needed it or not. One that was started after an ordinary removal did not restart.

**Failed attempts.** At first the status only said to restart it. That advice led to the second case, as would a restart after 10 s of silence.
Then only hellos that failed were counted. A peer that has a session with an earlier run sends none, so a relay that had gone back to its old id stayed there.
It then counted the packets of every peer: see [two leavers](n-two-leavers.md).

**Cost.** About 12 s for each change of id. Anybody can send packets that do not open, and so restart a relay that has two ids. None that serves is restarted.
