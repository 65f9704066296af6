# A reorg lay unread while the head's look-up hung

**Found by** a tester of the clients and connectors (a model).

**How it showed.** The streams reconnected, the nodes took 3 s to give their heads, and a reorg came meanwhile. Every relay served the old parent for over 2 s.

**Cause.** The stream was not read until the look-up returned.

**Fix.** Events are read at once, and the head is looked up beside them until the node or an event gives it. Until then the node vouches for nothing.

**Tests.** `TestEventsAreReadWhileTheHeadsLookupHangs`.

**Failed attempts.** None.

**Cost.** None.
