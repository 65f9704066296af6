# A24: voters that doubted their disks ended traces

**Found** by a tester, a model, on running relays. All three started in doubt after some slots had fallen due. Those 4 slots got 410 for good, within `trace_retention`.

**Cause.** A disk in doubt has no tenure, and retention deleted bids before it had earned one or mended their lists.

**Fix.** With `trace_retention`, such a voter deletes nothing until it has looked at its lists, unless under 5% of its disk is free.

**Test.** `TestADiskInDoubtHoldsRetentionUntilItsListsAreSafe`, and `internal/lab/aging`.

**Cost.** Its disk grows for as long as its refill lasts, or waits for a silent voter.
