# A relay that missed its removal and was added again gave no useful advice

**Found by** a tester of [the fix for reused ids](n-reused-id.md) (a model), on running relays. For the relay with the highest id it was a regression of that fix.

**How it showed.** A relay was cut off, removed, and added again while it ran. It refused everything, and its status said to check the links.

**Cause.** The new file gives it a new id, and a run keeps the id with which it began. No peer answers the old one, so it never learns that it has left.

**Fix.** Once no voter answers, its status says to restart it, which mends it. It does not restart by itself, since it cannot tell that its old roster has ended, and may still be needed there.

**Tests.** `TestARelayThatMissedItsRemovalAndIsAddedAgainSaysToRestart` fails without the fix, and ends on an expected failure (N15). The tester's case still fails, since it expects the relay to come back with no restart.

**Failed attempts.** None.

**Cost.** One restart by hand.
