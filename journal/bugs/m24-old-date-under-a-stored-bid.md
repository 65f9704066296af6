# M24: an old date got less than a bid that was stored 400 ms before (fixed)

**Found by** a tester of the core (a model), on running relays.

**How it showed.** With three near regions and two far ones, 9 of 2,406 answers to dates 340 to 870 ms old were below a replaceable bid that had been `stored` over 400 ms earlier.

**Cause.** A date's winner was checked for freshness only against firm bids. A far peer's words prove dates that are older than a relay's own memory.

**Fix.** A date that came over 300 ms late is refused if a builder's latest bid beats its winner and has fallen due.

**Test.** `TestAnOldDateGetsNothingBelowAStoredBid`.
