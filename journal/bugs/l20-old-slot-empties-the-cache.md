# L20: one dehydrated bid for an old slot emptied a gateway's cache

**How it showed.** A tester (a model) sent a bid that was two slots old between two current ones, on a running gateway. A transaction of 100 ms before was `unknown_key`. v0.6.0 did not do that.

**Cause.** So that one far slot could not stop the cache's ageing, a step back aged it too, and so did the step forward again.

**Fix.** Only a rise to a slot that has not yet begun ages it.

**Test.** `TestBidsForOldSlotsAgeNothing` failed before the fix.
