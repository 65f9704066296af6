# Preferences that a relay read back from its node replaced a quorum's

**Found by** a tester of the fixes to following the chain (a model), on running relays. The fix for [C15](c15-lost-preferences.md) caused it.

**How it showed.** A relay was down while a quorum stored a proposer's first preferences. Its node listed a second set, and once the relay was back every relay signed offers that paid the second fee recipient.
The same tester showed that one 503 from each node lost the list for good.

**Cause.** The list is read as the relay starts, before its table has caught up, and the check for earlier preferences read only that copy. Any error was taken to mean that the node has no such call.

**Fix.** Listed preferences are stored only after a quorum has been read. The request is repeated unless its answer is 400, 404, 405 or 501.

**Tests.** `TestPreferencesThatARelayRecallsOnItsReturnReplaceNone` and `TestPreferencesThatCameWhileNobodyListenedAreAskedFor` each fail without their half.

**Failed attempts.** None.

**Cost.** One read of a quorum for each listed entry that the relay lacks. A relay that is cut off stores none until it is back.
