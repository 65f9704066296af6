# R13: every healthy relay refuses one date after a cut (open for a bare quorum)

**Found by** the [count of sales](../selling.md), on running relays.

**How it showed.** One region of five was cut off in a burst. A date 73 or 97 ms later was refused by all four others, after 305 ms. That happened in 2 of 3,056 rounds. The lab's proposer asks again with a new date, so no slot was lost by it. A proposer that asks each relay once would have lost one.

**Cause.** The simulator shows it. A stamp or `Valid` from the lost region reaches some voters and not others, which learn of the bid by gossip and [echo it later](c11-two-winners-for-a-date.md).
If they split evenly, the missing word decides. Its voter may have served the higher bid on it, so P5 allows neither answer.

**Fix.** From level 7 a voter that speaks past a step that it lacks also names the regions that have been silent for 40 ms, as far as a quorum can spare them. It joins no veto that needs those.
The winner is still one function of the words, so a wrong doubt can cost only time or a refusal. Some word decides in any such function, but it is now seldom the lost region's.

These are simulated, with three bids and a cut 50 to 200 ms later. Each cell has the requests that healthy relays refused. No round had two winners.

| | One region of five, of 40,000 | With three voters each, of 39,900 | Two of five, of 30,000 | One of three, of 20,000 | Healthy wait p50, p99 in ms |
|---|---|---|---|---|---|
| Before | 28 | 12 | 159 | 150 | 38, 72 |
| Doubt any silent region while bids are stored | 0 | 372 | 1,713 | 376 | |
| Only while a stamp is missing | 16 | 12 | 54 | 118 | 38, 72 |
| That, and words that lead by 1 ms in place of 30 | 12 | 12 | 6 | 5 | 65, 100 |
| **While a stamp or its bid is missing** | 0 | 0 | 51 | 118 | |

**Tests.** `TestNoDateIsRefusedWhenARegionIsCutOffAsABidIsStored` has the first two columns. `TestAMomentHasOneWinnerWhateverIsDoubtedOrForgotten` compares answers under random doubts.

**Cost.** Just after a cut the p99 wait rose from 123 ms to 129, and to 143 with three voters a region. A date over 300 ms old may be refused if doubts have changed since.

**What remains.** With a bare quorum, one voter makes a tie. In the seeds that were read, it had spoken for the moment before it heard of the bid at all, and so had no doubt. A shorter lead cures most of those, and delays every header by 28 ms.
`TestNoDateIsRefusedWhenThatLeavesABareQuorum` is expected to fail.

## A second round

**None is safe on top of the present rule.** Let A echo 5 and B echo 4, and let C's packets be lost while it still hears them. If C echoed 5 it has served 5, and if it echoed 4 it has served 4.
A and B get the same messages in both runs, however many rounds they hold. So whatever they name, one of the runs has two winners. Two mutants settle the tie, one each way, and both are caught:
"a word that is missing may be higher" and "a quorum settles no tie for the higher bid".

**So the first round must answer less,** as in Fast Paxos. That was built, and run in the simulator.

- One round was enough if four regions of five agreed, or three of three, or a quorum that all doubted the rest. Any quorum could then tell which one bid might have been served.
- Each voter gave a second word. That was the first words' winner once it was proved, or else that one bid, as soon as the missing regions had been silent for 40 ms. The present rule was applied to the second words.
- To give it its best chance, words were pushed every 20 ms even in a calm, and kept for 400 ms.

Each cell has the requests that healthy relays refused, and then those that took over 200 ms. The last three rows are from `TestHealthyRegionsGoOnSelling -bursts 4`, with a bid every 25 ms.

| | Requests | One round | Two rounds |
|---|---|---|---|
| Two regions of five are cut off as a bid is stored | 30,000 | 51, 1 | 9, 425 |
| One of three is | 20,000 | 118, 0 | 44, 191 |
| Two regions die | 5,700 | 0, 0 | 0, 4 |
| Two regions flap | 5,700 | 0, 0 | 52, 666 |
| One region of three loses two voters | 4,200 | 0, 4 | 344, 528 |

No round split. But every date between a loss and the doubts needs both rounds, where few had been tied. Six of that test's fourteen cases broke the 200 ms, so it was not kept.
The last row is worse than it need be, since only wholly silent regions were doubted. The refusals that remained were not traced. A second word can be lost as a first can, and tie the rest again.

With the first round left as it is, the same second round refused 2 and 13 in the first two rows, and one date had two winners.

**Not built.** A bid's holders hear of it before they speak for its moment, so only their low echoes might need a second round. One winner would then rest on stamps and on holders' memory, and no attempt warns of a cut.

## With longer leads

Since relays [agree beside the copy](../beside-the-copy.md), words lead by up to 90 ms where they led by 30. With two regions of five cut off, 57 of 7,500 requests are refused where 21 were.
In the eight seeds that were read, the low voter had mostly spoken for the date before it knew of the bid, or before both lost regions had been silent for long enough.

## Waiting for a missed beat

A low voter had usually spoken for the date in the 44 ms that it takes to doubt a region. A wrong doubt is costly, so that time cannot be shorter. But a word that stands still costs only the wait.
So a word now stops when any region misses a beat, after 15 or 25 ms, and goes on once that region is heard or doubted. It falls at most 30 ms behind the clock.

| Refused | v0.6.1 | Longer leads | Now |
|---|---|---|---|
| Two regions of five are cut off, of 7,500 | 21 | 57 | 6 |
| The same, with words already pushed | Not run | 27 | 12 |
| One of three, of 20,000 | 118 | 185 | 58 |
| The same, with words already pushed | Not run | 34 | 65 |

A word that may not fall behind the clock left 174 in the third row. In the first, requests wait 90 ms at the median where they waited 57, since words start to be pushed only at the cut.
What remains is a `Valid` that is lost within a beat of its arrival, at a voter that speaks for its date just then. With three regions, the finishing of a bid can also outlast a request.

The rule first made more refusals on links that vary by 30 ms. Live regions were doubted, and a lost one's last bid was finished late. Doubts now allow for a link's jitter.
`TestADateAllowsForItsLinksJitter` on six sets of seeds then refused 4 requests of 144,000. Before any change it refused 4 on three sets.

## With pledges on starved machines

A tester (a model) froze one region of five in each of 15 bursts, on running relays at 8188f308. Four to six small networks shared four cores, so their links ran up to 50 ms late.
Each cell has the headers that the four healthy regions refused, of about 2,100. Pairs ran side by side. No date had two winners.

| Bids | Now | v0.6.1 |
|---|---|---|
| **Pledged and replaceable** | **140, 180, 133** | 4, 4, 7 |
| Pledged | **148** | Not run |
| Replaceable; firm | 5; 10 | Not run |
| Pledged and replaceable, with no fault | 2 | Not run |
| With two networks on those cores: pledged and replaceable; pledged | 4; 0 | 0; not run |

All four relays refuse the same dates, for about 100 ms, after waiting 300. Two of the 60 starved slots with pledges went unsold, and none of v0.6.1's 45. v0.6.1 broke P5's 200 ms too, mostly by answering late.
The cause was not traced, though it looks like a tie. In the simulator, with no starvation, it was replaceable bids that had a few dates refused, and pledges had none.

To repeat it, run four of these at once on four cores:

    tollgate devnet --scenario experiments/scenarios/frozen-pledges.toml --seed 3

**Most of that is cured by echoing no pledge until it is stored.** Two networks of each build ran that scenario side by side on four cores, with aef90266 as the old one. Why it helps so much was not traced.

| | Refused of about 2,100, before | Now | getHeader p50 / p90 in ms, before | Now |
|---|---|---|---|---|
| Seed 3 | 171, 159 | 26, 34 | 59 / 233, 62 / 226 | 73 / 178, 76 / 187 |
| Seed 4 | 247, 188 | 16, 0 | 108 / refused, 114 / 352 | 52 / 163, 45 / 151 |

Five of the eight runs were void, as the load ran late. Seed 4 is no fair pair: both new networks were founded too late for their first slot, and their bursts may not have met the same load.
With seed 3 one slot went unsold under each build, the eleventh. In it 17 and 23 best bids were never seen everywhere, where 1 and 6 had been. Three of the four new runs still broke P5's 200 ms.

In the simulator, with 40 bursts of pledges and no starvation, a dated request's wait went from 1 / 23 ms to 5 / 26 at p90 / p99. With replaceable pledges it went from 1 / 22 to 14 / 30, and with a region cut off too, refusals went from 12 of 21,600 to 16.

## A loss while two regions have slow disks

A tester (a model) gave two regions' disks 250 ms a sync, and froze a third region in each of 12 bursts (`experiments/scenarios/slow-disks-and-a-loss.toml`, seed 1). That left a quorum, but every bid needed a slow disk.
Voters still echoed each bid from its date, so requests waited 250 to 400 ms for its receipts. One that waited over 300 ms was refused even if they came, since the words that had proved its winner were dropped by then.

| Of about 1,030 requests to relays that were up | Refused | Over 200 ms | In the simulator, of 3,360 |
|---|---|---|---|
| v0.6.1 | 0 | 0 | Not run |
| Before, in two runs | 93; 62 | 112; 113 | Not run |
| **A request keeps its proved winner** | 81 | 106 | 221 and 765 |
| And once a region is silent, no echo counts on a slow one | 43 | 67 | 7 and 10 |
| **Instead, no bid is backed while slow disks leave no region to spare,** in two runs | 20; 8 | 31; 49 | 16 and 1 |

The first change alone is within the noise. The rule that was kept also covers the bids that are on their way at the loss. It costs time if a region dies just after every disk has stalled: the wait's p90 went from 46 to 125 ms in that story.
Most of what was left has [since been traced and mended](../headers-after-a-loss.md). Side by side, that scenario had 59 refused or late before, 6 after and none in v0.6.1. One slot of the table's last two runs went unsold, and none of the others': its proposer asked the frozen relay first, and had 152 ms left for the rest.

## What two stories still meet

`TestADateAllowsForItsLinksJitter` fails with 2 sets of dice in 24, and `TestNoDateIsRefusedWhenARegionIsCutOffAsABidIsStored` with 2 in 8. Each time every healthy relay refuses one or two dates of thousands.
The words of three of those four were read. Two voters echo a bid and two do not, the lost region's word would decide, and neither low voter doubts it.
With jitter the two high voters do doubt it. So the low ones probably had no news of the bid, and no reason to doubt sooner than a region counts as silent.
Nothing was tried, since the first table here shows what sooner doubts cost. `TestHealthyRegionsGoOnSelling` fails with 1 set in 16, partly by such a tie.
Two other causes of its failures are fixed: [dead voters beside a live one](dead-voters-beside-a-live-one.md), and [a further copy without its pieces](finishing-waited-for-pieces.md).
