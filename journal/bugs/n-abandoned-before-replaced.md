# A bid got `abandoned_parent` during a reorg that kept its parent hash

**Found by** a tester (a model), who saw a brief one once in a random run. The simulator shows this way to it. It was not shown at will on running relays.

**How it showed.** The relays had heard of a reorg between two blocks on one parent hash, but not the new attributes. A valid bid on those got a final `abandoned_parent`.

**Cause.** An unread bid names only its parent hash, and every auction that was known on that hash had gone.

**Fix.** The answer is `unavailable` until some feed announces a parent that stands, for that slot or a later one. If an older parent of the slot still stands, as after a late head, the refusal is final at once, as before.

**Tests.** `TestABidIsNotCalledAbandonedBeforeAnotherParentIsAnnounced`, which failed before the fix.

**Failed attempts.** None.

**Cost.** If no relay hears the new attributes, bids on the old parent get 503 and not 400 until the next slot is announced.
