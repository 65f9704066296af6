# C11: two winners for one date when an issuer is cut off as it stamps

**Found by** the simulator, and then a tester of the core (a model).

**How it showed.** About one dated round in 400 had two winners while a region's links kept dropping. In a story that cuts an entry relay off for 600 ms as it vouches for
a bid, about 27 dates in a row do, at 10 ms steps.

**Cause.** The others take the silent issuer for dead, and prove the lower bid. The issuer has the stamp, and serves the higher bid as soon as it hears marks again,
before the others have heard from it.

**Fix.** **Open.** A relay that serves the higher bid must know that a quorum heard of it before taking its issuer for dead, or else the others must refuse. The first takes another round of gossip for every step.
Requests already wait up to 130 of their 180 ms after a crash, so that too ends in refusals.

**Tests.** `TestOneWinnerThoughAnIssuerIsCutOffAsItStamps` is expected to fail.

**Failed attempts.** Taking no issuer for dead, so that relays wait and then refuse while a higher bid is in doubt, was built and measured. It ended the splits for cuts
of 150 and 300 ms (0 against up to 15 dates). For cuts of 450 to 750 ms they stayed, 10 to 33 against 13 to 29, since a doubt must lapse some time and the stamp can
always come later. With four relays crashing in a burst, the healthy ones refused 2,137 of 10,800 requests, where `TestAgreement` allows 10. It was taken out.

Voiding was then built in three parts, and measured with 576 cuts of 100 to 750 ms. They cut off a voter, a follower or a region, one way or both, and 110 dates were asked of 20 relays in each.

| Built | Dates with two winners |
|---|---|
| Nothing | 5,476 |
| A relay that learns of a step for a moment that it has proved voids the dates from then until 211 ms from now, and gossips that span | 3,002 |
| Also, a pull's steps are merged by name, and the reply's marks stop at the first that is unknown | 237 |

The second part ended the splits for cuts both ways of 200 ms or more, and `TestAgreement` refused nothing. Shorter cuts and one-way cuts still split the first dates after the stamp, since marks that
were on their way carry the issuer past it. The third part had the others refuse the grace's 120 ms of dates. Over 480 cuts of 50 to 450 ms that took the splits from 432 to 107, and not to none.
With four relays crashing or pausing in a burst it refused 472 to 900 of 2,160 requests, where `TestAgreement` allows 2. All three were taken out, since none ends the bug, and four tests of `core/headers` would have had to change.

**Cost.** None.
