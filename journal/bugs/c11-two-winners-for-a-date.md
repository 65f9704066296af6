# C11: two winners for one date when an issuer is cut off as it stamps (fixed)

**Found by** the simulator, and then a tester of the core (a model).

**How it showed.** About one dated round in 400 had two winners while a region's links kept dropping. In a story that cuts an entry relay off for 600 ms as it vouches for
a bid, about 27 dates in a row did, at 10 ms steps.

**Cause.** The others take the silent issuer for dead, and prove the lower bid. The issuer has the stamp, and served the higher bid as soon as it heard marks again,
before the others had heard from it. Also, a relay gave up on an attempt 400 ms after its stamps by its own clock. If it had been cut off meanwhile, it then proved dates with marks from before its peers had stored the bid.

## The fix: voters give their word

Each voter echoes one bid for each moment, and never takes that back. The winner is the best bid that a quorum has echoed or beaten, and a relay answers only when the words that it lacks cannot change that.
So no verdict on an issuer can split a date. Stamps and attempts remain, but only tell a voter how far to speak. Voiding is gone.

Three things give it the room that the earlier echoes lacked. They were not measured apart.

- A request waits up to 400 ms for proof, where it waited 180.
- While bids are being stored, each region pushes its words to every voter each 20 ms.
- A late echo makes no date void. The other voters' words settle it, and a relay refuses only if those are out of reach.

Acknowledgements are not held back. A relay refuses instead if the quorum's winner would break P2.

**Simulated**, with `TestHealthyRegionsGoOnSelling -bursts 6`. Each row has 1,200 rounds, half with a bid every 200 ms and half with one every 25. None had two winners.

| Case | Requests at healthy relays | Refused | Over 200 ms | The worse half's p99 wait |
|---|---|---|---|---|
| Healthy, 40 relays | 48,000 | 0 | 0 | 79 ms |
| A region dies | 20,568 | 0 | 0 | 131 ms |
| Two regions die | 17,089 | 0 | 0 | 156 ms |
| Two regions flap | 17,089 | 8 | 0 | 155 ms |
| One region of three loses two voters | 12,676 | 5 | 4 | 163 ms |

The last is the fault that sank the earlier echoes. On running relays `TestVotersFollowTheLiving` passed four runs of four.
[R1](r1-flapping-regions.md), [R2](r2-undated-requests-wait.md) and [W9](w9-live-page-under-loss.md) have runs with failing links.

**Cost.** A header takes longer, and misses the target of 80 ms at p99. These are three alternating runs of each build: `kestrel` with seed 12 and four slots of 6 s, on one machine with 32 cores.
The host was noisy in the first pair. No run refused a header.

| | Voiding (91558c6) | Words |
|---|---|---|
| getHeader in the burst, p50 | 16, 11, 10 ms | 25, 27, 30 ms |
| Its p99 | 103, 61, 54 ms | 118, 102, 87 ms |
| Its slowest | 221, 84, 102 ms | 182, 126, 113 ms |
| Bid to everywhere, p50 | 190, 165, 164 ms | 171, 166, 170 ms |
| Its p99 | 401, 272, 265 ms | 326, 275, 276 ms |
| A voter's gossip messages a second | 1,634, 1,632, 1,607 | 2,091, 2,051, 2,157 |

The simulator's healthy p99 is 71 to 79 ms with no want of CPU, so most of the wait is the design's. A voter cannot echo a bid until it is stored, and the echo must then cross to the relay that is asked.
Later stamps would shorten the wait and lengthen bid-to-everywhere. A shorter beat could gain at most 20 ms, for more messages. Neither was tried.

**Tests.** `TestOneWinnerThoughAnIssuerIsCutOffAsItStamps` was expected to fail, and passes. The simulator and the checker no longer excuse a split for failing links, and races now cut, congest and lose packets.
None of 2,500 fresh seeds failed, of which 1,000 were chosen to be races. They compared 224,851 pairs of answers, and excused 57 differences for wrong network time or changing attributes.

Two mutants broke nothing in 2,500 races each. One counted any voters as a quorum. That cannot split a date, since all relays still work out one function of the words. It now removes the need for a quorum's words, and is caught.
The other let a reply that had waited out a pause set the clock, on which proof no longer rests. `TestAReplyThatWaitedOutAPauseDoesNotSetTheClock` has taken its place.

## The earlier designs

The rest describes code and tests that are gone.

**The first fix.**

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

**The echo was tried again, with a doubt for each issuer, and was not landed.** The simulator was given that fault: three regions of three voters, 70 to 175 ms apart, of which us-east loses two.
In each of 60 runs every relay is asked for 130 dates. It showed two causes.

1. A dead coordinator made every voter doubt the whole attempt. A retry then stored the bid elsewhere, and all echoed it late.
2. Holding marks back for 70 ms left too little of a request's 180 ms to give up on the dead coordinator.

A voter now kept its doubt for each issuer. It echoed in time if it had the final stamps of undoubted issuers that make the step, and otherwise went by the whole attempt. The least doubt among bounds that are not final would be unsafe, since the silent issuer may have stamped.
An issuer that a retry adds was doubted up to the last mark given before its news. That closes a gap in the first echo's argument, which no run has shown: a peer that knows nothing of the retry can prove the moments before a slow issuer's bound.

| Refusals of 54,600, simulated | A bid every 200 ms | Every 25 ms |
|---|---|---|
| No echo (d4389a9) | 626 | 2,095 |
| The first echo | 2,190 | 6,573 |
| A doubt for each issuer | 1,177 | 6,336 |
| That, with marks held back for 45 ms | 680 | 3,066 |
| That, with none held back | 642 | 2,126 |

Over three layouts, with one or two voters lost, the doubt for each issuer cut the refusals for a late echo from 4,262 to 104. So the first cause is proved, and has a fix.
But running relays on a busy machine, whose links ran 10 to 50 ms late at p99, then echoed late for live issuers. Each row is the first four slots of the end-to-end test, alternating with d4389a9. The machine's load varied, so compare only within a row.

| Build, each with a doubt for each issuer | Runs that broke P5 | Beside it, with no echo | Refusals | Beside it |
|---|---|---|---|---|
| Marks held back for 35 ms | 7 of 12 | 0 of 12 | 60 | 6 |
| For 70 ms | 4 of 12 | 0 of 12 | 17 | 4 |
| For 100 ms | 5 of 12 | 0 of 12 | 21 | 4 |
| For 35 ms, and every stamp up to 60 ms later | 2 of 12 | 2 of 12 | 16 | 8 |
| For 50 ms, with that margin | 6 of 12 | 2 of 12 | 28 | 8 |
| The last build: none held back, and a margin only for a far quorum | 12 of 30 | 2 of 30 | 64 | 17 |
| The same, with the cores overloaded | 23 of 30 | 17 of 30 | 222 | 73 |

A margin on every stamp put bid-to-everywhere's p99 at 277 ms, where `TestKestrelBurstReachesEveryRelay` allows 250. The last build's margin was the way to the issuer's nearest quorum, less 30 ms.
It passed the tests of the core and the simulator, with run 3 among them, 6,000 fresh seeds, half of them dense, and the testers' cases of two winners and of [a row that is too high](t11-recorded-value.md).
But [S7](s7-overload.md)'s command refused 31 of 12,684 headers, beside 0 of 12,710. And 45 of its 64 refusals above were because a better bid had fallen due, beside 5 of 17. The margin is the likely cause of those.

**Why it failed.** On a bare quorum 175 ms apart, a voter must choose when to stop waiting for an issuer, and that choice then takes 88 ms and some gossip to reach the others. Three limits share the same slack.

| Choice | What is refused |
|---|---|
| Stop waiting early | About 100 ms of dates, at every relay, whenever a live issuer's word is a little late |
| Stop waiting late | The dates just after a dead issuer's bound, since a request waits only 180 ms |
| Stamp later, to make room for both | Dates for which P2's 400 ms runs out first, since a relay there is already about 300 ms stale |

Without the echo a relay gives up by its own clock, 120 ms after the bound, and needs no room for the journey. No setting that was tried refused as little, so no small fix is left.
A redesign might gain the 30 to 60 ms that gossip takes, if voters pushed their marks, echoes and freshness as those change. That was not built. Nor has it been shown that no fix exists: the echo is one, at the price of these refusals.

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
