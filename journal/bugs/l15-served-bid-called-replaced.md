# L15: a bid that was stored and served was answered `replaced`

**Found by** a tester (a model), on running relays.

**How it showed.** A relay was cut off 25 ms after it took a replaceable bid, and the builder lowered that bid meanwhile. The answer said that it was never stored, though another relay had served it.

**Cause.** The entry relay gave up on a replaced bid for which it had no receipts. But the copies had landed, and only the receipts were lost.

**Fix.** Once a bid's copies have left, only a better firm bid ends its replication early. A replaced one gets `stored`, or `unavailable` if that takes too long (`internal/core/replication/entry.go`).

**Option not taken.** Answering `unavailable` at once was built first. But then one lost packet would have a healthy relay refuse, and a gateway try the next.

**Cost.** A replaced bid whose first attempt failed is sent again, unless a better one is in flight.

**Test.** `TestABidThatMayBeStoredIsNotCalledReplaced` fails without the fix.
