# Taking the waits out of staked and pledged bids

Times are in ms, and pairs are p50 / p99. Modelled figures are from `simulate kestrel --fast --slots 2 --set traffic.steady_ms=500`, so nearly all their bids are in bursts. Like runs differ by about 10 / 30.

## The problem

`osprey-staked` took 273 to 291 / 356 to 442, and a dated header 77 to 177 at p99. With collateral a header took 129 to 162. `where timeline` and the model showed four causes.

| Cause | Evidence |
|---|---|
| One seconder is on the wrong side for someone | Us-east's bids were shown first 107 after `Valid`, and last after 126. Us-west's opinion needs 112 and the copy's lag to reach eu-north |
| Words waited for the second opinion, and then crossed the network | The entry's region hears of it a round trip late, and most others count on its words. By the links a proof came 48 after the date |
| A late opinion fed on itself | It was asked of every holder, and a region's four share one simulator. In one modelled run two regions' simulators had 13 blocks at once, on average, with room for 4 |
| A pledge was dated as if it were echoed early, and never was | A header waited 47 at p90, against 9 for a firm bid |

**We guessed wrongly that the second run started after the first.** It already started as the first did, and its word already went straight to every voter. The model hid the third cause, since its second opinions did not load the simulators.

## Stake

These rows have regions that yield to a launch at its grant. Each cell has seeds 1, 2 and 3.

| | Everywhere | Header, p90 / p99 |
|---|---|---|
| One seconder, dated for its opinion | 277 / 322; 324 / 425; 290 / 356 | 31 / 50; 54 / 78; 45 / 101 |
| And the entry's region echoes on its own opinion | 278 / 348; 312 / 400; 279 / 335 | 50 / 150; 51 / 78; 23 / 44 |
| Instead, a spare seconder | 264 / 310; 271 / 341; 266 / 326 | 27 / 45; 26 / 37; 21 / 37 |
| **Both** | 265 / 316; 274 / 350; 273 / 327 | 9 / 22; 9 / 35; 9 / 10 |

**Asking one holder in a region for a late opinion** was timed before regions yielded. It took seed 1 from 301 / 501 to 290 / 424.

**The spare needs that yielding.** Without it every region's simulator is full of its own bids, and the spare took 290 / 424 and 288 / 396 to 308 / 519 and 300 / 409. With simulators four times as large it took 268 / 320 to 258 / 314.
It is asked only while both seconders keep up, and on Kestrel's links only by us-east. A sender that fails a block costs three runs where it cost two, and loses its credit as before.

**The entry's region may echo on one opinion,** since one region's echo wins nothing. If no second comes, a proof needs the farther regions' words in its place. That took the longest wait in `TestNoDateWaitsForALateSecondOpinion` to 202, so a word now waits 30 for an opinion where it waited 60.
With three regions a loss would leave a tie, so it needs two regions to spare.

| Not built | Why |
|---|---|
| Every voter echoes on one opinion | A block that only one simulator passes would have its dates refused. That is [a bug that was fixed](bugs/late-second-opinion.md) |
| A date that is announced as the run starts | The second opinion is everywhere only 5 to 15 before today's date, and a block that fails would hold every word back |
| Second opinions wait in the region's line | A better bid that has just started there would hold up one that is 60 nearer to being served |

## Collateral

| Seeds 1, 2 and 3 | Everywhere | Header, p90 / p99 |
|---|---|---|
| Before | 172 / 209; 174 / 219; 177 / 221 | 44 / 62; 51 / 66; 46 / 59 |
| **A pledge is echoed while it is stored** | 175 / 218; 177 / 226; 178 / 221 | 9 / 25; 9 / 18; 9 / 16 |

Pledges were [once echoed so](beside-the-copy.md#a-bid-that-is-echoed-and-never-stored), and that was ended for two reasons. A bare quorum may have a region that will not hold one, and starved relays [refused more](bugs/r13-tied-words.md#with-pledges-on-starved-machines).
The entry relay is now wary of a pledge unless every region is heard and CPU has not lately been short. At first it also needed a spare copy and no backlog. A busy network has neither, so on 40 running relays that left the header's p99 at 98 to 121, against 119 to 228. Dating pledges for when their words could come would have cost each about 60.

Five modelled relays took pledges at 50 a second, half of them replaceable, and lost a region. Each cell has the refusals of about 10,000, and the wait at p90 / p99.

| The region is | Echoed once stored | Echoed early |
|---|---|---|
| Frozen | 0; 56 / 90 | 0; 29 / 59 |
| Cut off | 0; 61 / 116 | 0; 36 / 87 |
| Frozen, on links that are up to 50 late | 4; 88 / 134 | 0; 46 / 79 |

## Who decides

From level 9 `Date.Wary` carries the entry relay's guess on slow disks, pledges and second opinions. Three other ways were tried.

| Tried | Result |
|---|---|
| `Date.To` alone carries it, as it does for heavy bids | Voters then cannot tell that a bid in flight needs a region that has just died, and words wait for each. A region's death beside two with slow disks had 377 requests refused or late, against 9 |
| The entry relay also decides after a lapse | Its dates are out before the lapse shows. In `TestTheEchoOfABidThatCannotBeStoredFalls`, 300 of 600 requests were refused, against none |
| Voters trust the entry relay on a pledge | It cannot know that they have restarted or have a lien, and dates are refused |
| A voter echoes any pledge that it would hold when its `Valid` comes | A lien can come between that and the copy, and 150 ms of dates were then refused (seed 750000000263) |

So a voter still adds what has happened since the date was given. It echoes a pledge only once its own region holds it, so a pledge that wins is stored.
That came after the tables above. It took the modelled header's p99 from 11 and 18 to 50 and 22, and bids from 219 and 216 to 228.
In one of the three stories of slow disks, refusals fell from 16 to none. The others did not change.

## On 40 running relays

These are two slots each, alternated on new seeds, on 32 cores. A † marks a run that was void, or whose host starved it.

| | Everywhere | Header p99 |
|---|---|---|
| `osprey-staked` with no spare seconder | 356 / 470; 315 / 390; 387 / 851† | 72; 54; 136† |
| **With it** | 274 / 386; 272 / 393; 654 / 1,962† | 50; 53; refused† |
| Collateral before | 215 / 334; 222 / 478; 283 / 822† | 127; 119; 228† |
| With the first form of early echoes | 214 / 311; 214 / 374; 237 / 448† | 98; 108; 121† |

The last form was not timed with collateral. **The staked targets of 240 / 300 are missed.** At the median a bid is valid 115 after it is offered and visible after 237, and the rest is the wait for a carrier. At p99 its grant takes 138 to 174.

## Plain bids

In `osprey` on 40 running relays, this is how long after its last needed receipt could have come a bid was shown everywhere.

| Entry | us-east | eu-west | tokyo | us-west | eu-north |
|---|---|---|---|---|---|
| At the median | 6 | 6 | 10 | 17 | 23 |

The rest of the table's row for "receipts, the date's margin and timers" is links. Most of us-east's quiet bids went to only three regions, whose floor is 25 higher.
The 6 are hops within a region. Us-west and eu-north wait for the notice, but they carry a sixth of the bids and none of the slowest, and [a notice 22 shorter](sooner-dates.md) gained 1 / 2. So nothing was changed.
