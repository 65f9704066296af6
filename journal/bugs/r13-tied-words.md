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

**Not built: a second round.** The lost region may have served either bid on three words, so a round can settle a tie only if no relay answers on fewer than four regions of five, as in Fast Paxos.
A bare quorum would then need that round for every date. Its p99 wait above is 165 ms, and one more trip of up to 90 would break the 200 ms for as long as the regions were down.
