# A bid that was refused for a header had no verdict

**Found by** a tester (a model), in the code.

**How it showed.** After a relay refused `X-Bid-Type` or `X-Hydrate`, the bid's look-up said that no relay was sent it.

**Cause.** Those were checked before the trace was read.

**Fix.** They are checked afterwards, and recorded like other refusals.

**Test.** `TestABidThatARelayRefusesForAHeaderHasAVerdict` fails without the fix.
