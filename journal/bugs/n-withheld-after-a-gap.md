# A Gloas payload was served after the relay had heard its own node withhold it

**Found by** a tester of the fixes to following the chain (a model), on running relays.

**How it showed.** A relay missed its node's announcement of a payload, through a gap in the stream or a restart. It then heard that node build without the payload, and 2 s later still signed an offer on it.
If most relays were in that state, all of them served it.

**Cause.** Building without a payload counted against it only if the node had been heard to build on it, since otherwise the payload may just be late. After a gap that cannot be known.

**Fix.** For the slots that a gap may have touched, it counts as a doubt: at the relay, against its other nodes, and in its tip (`Feed.mayHaveWithheld`). The doubt ends when the node announces the payload.

**Tests.** The simulator's story `TestRelaysThatMissedAPayloadsAnnouncementStillHearItWithheld` failed before the fix, and `TestEveryNodeHasASayWhateverItsPlaceInTheConfig` has the second node.
Three older cases had feeds that joined in the slot under test, or a mark that now means more. Each was split in two, and keeps its old demand for the case that it was written for.

**Failed attempts.** None.

**Cost.** A relay whose stream opened during an auction refuses a payload that is only late at one of its nodes, until that node has it. If most voters are in that state, every relay refuses.
