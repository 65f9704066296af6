# Y20: a Gloas slot on an older Fulu block was refused

**How it showed.** A tester (a model) had the first Gloas slot missed while relays restarted in turn, or orphaned just after the next attributes came. The second slot's bid was saved, and every relay refused its header. v0.6.0 does the same.

**Cause.** An older block from before Gloas vouches for an auction only once it has been read. Relays noted that reading only if the auction too was before Gloas. The simulator always noted it.

**Fix.** Relays always note it.

**Test.** `TestAnOlderRootVouchesOnlyForTheParentHashThatItHolds` failed across the fork.
