# C10: a header was served whose timestamp was not its slot's

**Found by** a tester who read real clients' source (a model).

**How it showed.** The nodes announced slot N's attributes as those of N+1, as Prysm may. A bid on them was saved and served, though no chain could take it.

**Cause.** The event's timestamp was taken on trust.

**Fix.** Such an event is ignored and logged. The stream stays open.

**Tests.** `TestAttributesWithAnotherSlotsTimestampOpenNoAuction`.

**Failed attempts.** None.

**Cost.** None.
