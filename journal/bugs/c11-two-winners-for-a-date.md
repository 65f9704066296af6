# C11: two winners for one date when an issuer is cut off as it stamps (partly fixed)

**Found by** the simulator, and then a tester of the core (a model).

**How it showed.** About one dated round in 400 had two winners while a region's links kept dropping. In a story that cuts an entry relay off for 600 ms as it vouches for
a bid, about 27 dates in a row did, at 10 ms steps.

**Cause.** The others take the silent issuer for dead, and prove the lower bid. The issuer has the stamp, and served the higher bid as soon as it heard marks again,
before the others had heard from it. Also, a relay gave up on an attempt 400 ms after its stamps by its own clock. If it had been cut off meanwhile, it then proved dates with marks from before its peers had stored the bid.

**Fix.**

- A relay that gets a step for a moment that it has proved voids the moments from that step until 211 ms from now, and gossips that span. Nobody answers for them.
- A pull's steps are merged by name, and the reply's marks and proof stop at the first that is unknown. So an issuer that comes back cannot use the word of those who gave up on it.
- An attempt lapses by a quorum's marks, and not by the relay's clock.
- Nobody is taken for dead for 100 ms after those marks have stalled. The first to come after a cut are from voters that could not have heard the issuer.

| Dates with two winners | Before | After |
|---|---|---|
| Simulated: 480 cuts of 50 to 450 ms round a voter, a follower or a region, one way or both, with 110 dates asked of 20 relays in each | 2,874 in 214 cuts | 432 in 64 cuts |
| Of those, the 96 cuts both ways of 200 ms or more | 975 | 0 |
| Simulated: 23,440 rounds with one region of three down, and another's relays losing all links for 30 to 280 ms, again and again | 38 | 35 with two parts, and 11 with three |
| The same, over 140,640 rounds | | 116 with three parts, and 41 with all |
| The same on seven running relays, in ten runs of each build side by side | 113 of 35,871 | 54 of 36,042 with three parts, and 27 of 35,887 with all |

**A fault of the second part.** A tester of these fixes (a model) rebooted every voter while a follower ran on. Nobody pulls from a follower, so its upstream lacked its step for good, and it refused every dated header for two slots.
The reply now asks for the step, and a step of a forfeited slot voids nothing. `TestAFollowerThatOutlivesEveryVotersMemoryProvesLaterDates` failed before that.

**What is left**, in each case that was traced, is a stamp that a cut loses on its way. One side then serves the higher bid before it can know that the other has given up on it. Either it still hears the
others, as in a one-way cut, or the cut heals just as they give up. Three runs show why one of two costs must be paid to end that.

| Run | What happens |
|---|---|
| 1 | Nothing fails. The issuer's region serves the higher bid as it becomes visible, on marks that were sent before the stamp could have arrived. |
| 2 | The issuer's region crashes just before the stamp. The others serve the lower bid after the grace. |
| 3 | The region's packets are lost from just before the stamp. It hears what it does in run 1 until an echo is overdue, and the others hear what they do in run 2. |

So either every new best bid waits for a quorum's echo when nothing has failed, or the others refuse in run 2. Refusing was built twice, and is below.

**The echo was built in 65ea5fd and 15308b9, and taken out.** With it a step is served only once a quorum has echoed it. The echoes are a bit for each voter, and go in the replies that carry marks, so they cost no messages.
Giving up on an issuer takes a quorum's marks that are past its bound by the grace. A voter notes when it gives such a mark, and then echoes that bid only for later moments. The two quorums share a voter.
The wait had been put at a round trip to a quorum. It is less, since a stamp allows for the farthest relay, and the nearest quorum has the step well before it is visible.

A voter judges its marks by what it knew of the attempt when it gave them, or when it first heard of it. That leaves one gap in the argument, which no run has shown: a voter that misses all news of an attempt
for over 120 ms while its marks still reach a relay that has the early news, and whose first news is a later bound.

| | Without the echo | With it |
|---|---|---|
| Simulated: dates with two winners in 432 cuts of 50 to 450 ms round a voter, a follower or a region | 139 in 12 cuts | 0 |
| `TestAgreement`, healthy: wait for a header, p50 and p99 | 0 and 16 ms | 27 and 58 ms |
| The same with four crashes in the burst | 16 and 128 ms | 101 and 124 ms |
| A bid every 20 ms with two of five regions down, the worst p99 of six layouts | 54 ms | 116 ms |
| Refusals in those runs | 0 | 0 |

On five running relays with the `default` scenario, in one run of each build, getHeader's p99 went from 25 to 73 ms.
On 40 it went from 24 to 75 ms ([the runs](../cost-of-fixes.md#with-the-echo)).

It ended the split, but one ordinary fault then made every relay refuse. `TestVotersFollowTheLiving` failed in the whole test run. Its first four slots, in which a region loses two voters of three,
broke P5 in 6 of 34 runs with the echo and in none of 24 without. In each, most or all relays refused the same date. A tester (a model) had already seen up to 11% of dates refused on a bare quorum, which 15308b9 only reduced.
The likely cause is that a voter doubts an attempt as soon as any one issuer is overdue, even if live issuers then store the bid, and so echoes it late. Keeping that doubt for each issuer is the next thing to try.

**Tests.** `TestOneWinnerThoughAnIssuerStampsWhileItIsCutOff` fails without either of the first two parts, and `TestSuchABidIsGivenUpOnlyOnAQuorumsLaterNews` without the third. `TestTheFirstMarksAfterAStallDoNotShowThatAnIssuerIsDead` covers the fourth. `TestVoidMomentsSpreadAndAreNeverProvedAgain`,
`TestAStepThatChangesNoProvedMomentVoidsNothing` and `TestADateThatWasProvedWithoutAStepIsRefusedOnceThatComes` cover voiding. `TestOneWinnerThoughAnIssuerIsCutOffAsItStamps` is run 3, and is expected to fail.
Four tests of `core/headers` used to store their bids after the relay had proved those moments. They now store them first, and expect the same answers. Four of `core/visibility` let the clock jump with no marks, and now hear marks meanwhile.

**Failed attempts.**

| Built | Result |
|---|---|
| No issuer is taken for dead, so relays wait and then refuse | No splits for cuts of 150 and 300 ms, but as many for longer ones, since a doubt must lapse some time. With four crashes in a burst, 2,137 of 10,800 requests were refused, where `TestAgreement` allows 10 |
| Voiding, and the others refuse only the grace's 120 ms of dates | 107 splits for the 432. With four crashes or pauses in a burst, 472 to 900 of 2,160 requests were refused, where it allows 2 |
| An issuer is dead only once its own region's marks have passed too, or 40 or 200 ms later | 479 or 428 splits. It moves the moment at which a healing cut meets the verdict |
| A voter's mark falls behind while its region does not answer | 99 splits for the 116 |
| A relay pulls at once a step that a pull names and it lacks | 435 splits |
| Merging a pull's steps while the reply is written | A merge can answer the waiting pulls, so it re-entered their list and crashed in `TestAgreement` |

Not built: a follower that has no vote could stamp its `Valid` afresh when it tries again, so that its cut voids nothing. A voter could not, since it has the step with the old stamp in its own register.

**Cost.** Each void refuses about 400 ms of dates at every relay, in every auction. Where links kept dropping, refusals rose from 27% to 32% of requests. One relay's cut is enough for a void: a tester (a model) sent every bid to a follower that lost its links every 1.5 s, and the voters refused 6% of requests, where 22 rounds had had two winners. `TestAgreement` refuses nothing in any of its cases. With the first three parts, twenty end-to-end tests, with kills, freezes and partitions among them, voided nothing.
A `State` has two more fields, which an older relay skips.
