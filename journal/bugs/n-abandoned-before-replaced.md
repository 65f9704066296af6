# A bid got `abandoned_parent` during a reorg that kept its parent hash

**Found by** a tester (a model), who saw a brief one once in a random run. The simulator shows this way to it. It was not shown at will on running relays.

**How it showed.** The relays had heard of a reorg between two blocks on one parent hash, but not the new attributes. A valid bid on those got a final `abandoned_parent`.

**Cause.** An unread bid names only its parent hash, and every auction that was known on that hash had gone.

**Fix.** The answer is `unavailable` until some feed announces a parent that stands, for that slot or a later one. If an older parent of the slot still stands, as after a late head, the refusal is final at once, as before.

That first covered only bids. A tester (a model) then saw `abandoned_parent` for the head's hash at a relay with a gap in its stream, 40 ms after such a reorg. Header requests now follow the same rule, and wait 180 ms for the announcement.

**Tests.** `TestAHashIsNotCalledAbandonedBeforeAnotherParentIsAnnounced`, which failed before each fix.

**Failed attempts.** None.

**Cost.** If no relay hears the new attributes, bids and header requests on the old parent get 503 and not 400 until the next slot is announced.
