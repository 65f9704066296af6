# A bid was made firm on consent that had been withdrawn

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** Just after `builders add` without `--firm-bids`, a bid with `?cancellations=1` got 200, and could not be lowered.

**Cause.** A gateway goes by its stream's welcome, which a relay reviewed every 500 ms. A retry did not look at the new stream's.

**Fix.** A relay checks that consent as each bid comes, and again, on a list that is up to date, before it fetches one. A gateway sends a bid only on streams with the terms by which it decided.

**Cost.** Such a bid gets `unavailable`, as does one that is fetched while its relay is out of service.

**Test.** `TestNoBidIsMadeFirmOnConsentThatHasJustBeenWithdrawn` fails without the fix.
