# L2: a bid got a final 400, and was then sold

**Found by** a tester (a model), under load with a paused relay.

**How it showed.** A relay stored a replaceable bid and lost its connection. The gateway tried the next, which had a later bid, and passed on its `stale_sequence`. The first bid was then served and delivered.

**Cause.** The gateway took `stale_sequence` and `replaced` to mean that a bid cannot win. They say only what one relay did with its copy.

**Fix.** If another relay may hold the bid, both become `unavailable`, which warns that it may win.

**Test.** `TestAReplacementElsewhereDoesNotMeanThatAStoredBidCannotWin` fails without the fix, for both codes.

**Cost.** After such a fault, a bid that really was replaced also gets 503.
