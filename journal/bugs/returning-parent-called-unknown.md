# A parent that had come back was called unknown

**Found by** a tester (a model), on running relays.

**How it showed.** A relay was cut off, and its own node came back to a parent that all had left. Bids on it waited 500 ms and got 400 `unknown_parent`.

**Cause.** Such bids wait among those whose parent is unannounced, and all got one refusal when their time was up.

**Fix.** The answer is `unavailable` if the relay's own node is back on the parent. So it is if the relay hears no quorum, since others may have been told of the parent.

**Tests.** `TestAParentIsNotCalledUnknownForWantOfAQuorumsWord`, whose two cases failed before the fix.

**Failed attempts.** None.
