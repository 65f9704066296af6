# One removed relay kept another on its old id

**Found by** a tester of [the fix for relays that are added again](n-readded-relay.md) (a model), on running relays. The first case was a regression of that fix.

**How it showed.**

- Two relays missed their removal. One was added again by a planned change and started on that file. The other still called its old id, so it went back to that and stayed there.
- Two leavers that ran on were added again together. Neither took its new id, and the new roster went on without their votes.

**Cause.** Any peer could call a relay back to its old id, and any peer that was heard kept it there. Another leaver knows no more than it does.

**Fix.** Only the relays of the roster that the installed file replaces count, since they repair and vote on it. A relay that does not have that roster goes by the file's own relays.

**Tests.** `TestTwoLeaversComeBackTogether` runs relays, and fails without the fix. `TestNoOtherLeaverOrNewcomerSaysWhichIDIsWanted` and `TestOnlyThePeersThatAreAskedAboutCountAsCallers` have the rule.
The tester's two cases and their controls pass, with no restart in the first and one for each leaver in the second. The simulator does not model these restarts.
The earlier fix had deleted the only check of the status note about the new id. `TestTheStatusOfARelayThatMissedItsRemovalNamesItsNewID` restores it.

**Failed attempts.** None.

**Cost.** A leaver that only newcomers call keeps its old id until a relay of the replaced roster calls too.
