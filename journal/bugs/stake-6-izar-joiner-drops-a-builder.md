# stake 6: in Izar a voter without the old builder's key drops it from the books (fixed)

**Found by** a tester (a model). On running relays, honest sales were called differences and a theft was not named.

**Cause.** The writer could not look that builder up, and later pages took their builders from its page.

**Fix.** Pages take their builders from [the stake's history](../stake-history.md), which has the key that the chain knows each by.

**Cost.** None.

**Test.** `TestABuilderIsLookedUpByAKeyThatOnlyAnotherRelayHolds`.
