# C11: two winners for one date when an issuer is cut off as it stamps

**Found by** the simulator, and then a tester of the core (a model).

**How it showed.** About one dated round in 400 had two winners while a region's links kept dropping. In a story that cuts an entry relay off for 600 ms as it vouches for
a bid, about 27 dates in a row do, at 10 ms steps.

**Cause.** The others take the silent issuer for dead, and prove the lower bid. The issuer has the stamp, and serves the higher bid as soon as it hears marks again,
before the others have heard from it.

**Fix.** **Open.** A design that has not been built: marks from a peer that lacks a step count only until that step's stamp plus the grace. A relay that learns of a step
for a moment that it has already proved voids every date from the stamp until the news can have spread, and gossips that span. Full agreement also needs the others to
refuse the grace's first 120 ms of dates.

**Tests.** `TestOneWinnerThoughAnIssuerIsCutOffAsItStamps` is expected to fail.

**Failed attempts.** Taking no issuer for dead, so that relays wait and then refuse while a higher bid is in doubt, was built and measured. It ended the splits for cuts
of 150 and 300 ms (0 against up to 15 dates). For cuts of 450 to 750 ms they stayed, 10 to 33 against 13 to 29, since a doubt must lapse some time and the stamp can
always come later. With four relays crashing in a burst, the healthy ones refused 2,137 of 10,800 requests, where `TestAgreement` allows 10. It was taken out.

**Cost.** None.
