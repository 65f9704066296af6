# S10: a slow network made more work for itself

**Partly fixed.** A network that is short of CPU everywhere now goes on selling, but it still refuses headers in spells.

**How it showed.** On 40 relays and eight cores, with eight all-new bids a second, a slot took no bid, and payloads kept arriving for 15 s. This repeats it on six cores:

    tollgate devnet --scenario osprey --seed 1 --slots 3 --set network.relays_per_region=5 --set chain.reorg_rate=0.0 \
      --set traffic.values=rising --set traffic.payloads=unique --set traffic.steady_rate=8.0 --set traffic.burst_rate=8.0

At 9bd3c775, 68 bids were launched, one was saved, and 8.8 GB crossed between regions.

## Causes

| Loop | Evidence | Change |
|---|---|---|
| Each holder asks the origin for late pieces every 400 ms, and each request queued another copy | Six copies behind a queue of 2 s, on a fake clock | Answers wait while 4 MiB are on their way. A piece that is on its way is not sent again |
| In Gloas every voter delivers. All asked one holder, hedged briskly, and sent the payload to every region if their nodes were slow | Up to 290 MB in 2 s for a block of 2 MB | They pick a holder at random, double their waits, and send only the block until a node has answered |
| Every relay reads a quorum as an auction opens. When that is slow it asks every voter, and each read its region anew | 14,000 look-ups in 2 s, and 5 to 8 times the usual control packets | A voter shares its reads among those who ask |
| Copies never expired in the transport, and each stale one had a coordinator recruit holders | 100 to 200 MB in 2 s, 8 s after the last bid | A bid's copy is given up after 3 s |
| **The devnet's shaper.** A port that ran 50 ms late had its packets dropped as if the link's queue were full | 7.3 million such drops, and then none | The queue is measured from the newest packet |

## What each gains

These are single runs of the command above, with 48 busy loops on the same cores for 4 s around the first delivery. The host's speed varied more than I could control.

| Relays | Shaper | Bids saved in slots 1, 2 and 3 |
|---|---|---|
| 9bd3c775, even with no busy loops | Old | 1, 0, 0 |
| With the window for answers | Old | 56, 0, 0 |
| With all four changes | Old | 70, 55 |
| 9bd3c775 | New | 74, 22, 82 |
| With the window for answers | New | 75, 29, 83; 70, 22; 73, 31 |
| With all four changes | New | 80, 59 |
| **All four, an hour later on a busier host** | Old | **1, 0, 0** |
| **The same** | New | **9, 1, 6; 22, 9; 57, 5** |

The run with 22 and 9 used the very program that had saved 80 and 59.

Congestion of the links alone was tried on 15 relays, with two regions capped at 30 Mbit/s for 7 s. The next slot's p99 fell from 2,212 to 727 ms, and the bytes between regions from 2.5 to 1.7 GB.
That is one run each, and the earlier one was void. `osprey` on 40 relays was not timed with and without these changes alone.

## One measure of the queues

With those changes, 15 relays on two cores still collapsed (the command above, with `network.relays_per_region=3`). In two slots 37 bids left, and payloads were sent again 776 times.
Gossip ran at up to three times its usual rate, since stale voters poll faster and search for detours.

Timers were only 2 ms late, because most of the queue was in the shaper. So relays now go by their round trips too, and [one measure](../../docs/dev/pacing.md#queues-in-the-network) paces all that they do when an answer is late.
That ended the retries, but twice as many bids left as the schedulers allowed. A voter that had once been the scheduler had an empty window, which shut and opened with each swing of its timers. At each opening it lent a grant.

Each run has three slots. The other cores of the 32-core VM were busy, and its speed varied by a fifth or so.

| Relays | Seeds | Slots sold | Bids saved a slot | Headers refused |
|---|---|---|---|---|
| 86bbd86d | 3 | 1 of 3 | 0 to 4 | 96% |
| Gossip allows for late timers | 1 | 1 of 3 | 1 to 7 | 94% |
| No stale loans, and nothing else | 3 | 0 of 3 | 8 to 19 | 94% |
| Retries, hedges and gossip wait for the queues | 1, 1, 2 | 3, 1 and 2 of 3 | 21 to 76 | 4%, 61%, 38% |
| Those, and grants rest | 1, 2, 1 | 2, 3 and 0 of 3 | 17 to 40 | 45%, 24%, 57% |
| **Those, and no stale loans** | 1 to 5, 1 | 18 of 18 | 28 to 47 | 12%, 3%, 36%, 18%, 20%, 20% |
| Those, and the backlog falls slowly. Not kept | 1, 2 | 6 of 6 | 26 to 40 | 5%, 16% |

It costs a healthy network nothing that three alternating runs could show. `osprey-full` on 40 relays and 32 cores had a p99 of 411, 316 and 301 ms, against 533, 342 and 321.

## What is left

- Queues show only after bids have left. After each lull every region sends one, often the same one, and relays are stale for a second or two. `TestASlotSellsOnFullCoresOrInterfacesAndTheNextIsAsFastAsEver` is expected to fail, also for full interfaces. [The controller](../one-controller.md#overload) has the figures.
- Deliveries took up to 2.2 s, and 2.6 s with the last row's relays. When beacon nodes are slow, each relay that has the signed block sends the payload to every region.
- In most of these runs the checker found one or two dates with two winners. In the five that were traced, one side of the split had read the request 171 to 501 ms after its date, which then binds no relay.
  The requests pass through the devnet's proxy, which was as short of CPU as the relays, and the checker cannot see that wait.
- The simulator does not collapse, since its starved relays get no slower with more work. The rules run there, but only unit tests fail without them.

## Later attempts

Each ran seeds 1 to 3 of the case with 15 relays on two cores, on a busy host. Every run sold its three slots. Seed 3's report timed no delivery. None was kept.

| Change | Headers refused | Slowest delivery |
|---|---|---|
| None | 8%, 6%, 46% | 2.9 and 3.3 s |
| After an overload, each other region's bid puts off the next grant | 9%, 24%, 9% | 1.8 and 12 s |
| After an overload, no grant for a second once a slot is claimed | 25%, 32%, 26% | 3.1 and 3.1 s |

In the one history that was read, no bid for the next slot had left during a delivery. The sold slot's last bids were still on their way, and the nodes were sent each envelope 24 to 32 times.

**A slip.** A scheduler that had seen no bid took its first for a large one, and kept resting once it knew better. After a cold start that cost a small bid its slot, in two or three of 22 runs of `faults-short`.

**Wrong guesses.** I first blamed parity that grows with congestion. It was a sixth of the bulk packets. More patience for holders, going by timers alone, saved 55 and 12 bids where its control saved 57 and 5.

## Regions take turns

**The turns were undone, with their tests.** Of these three changes only the first remains.

A count of messages by kind showed three things that the profiles had not.

| Finding | Change |
|---|---|
| Pushed words were up to half of all messages. They stopped at each queue, and came back in each lull | The network counts as short of CPU for 30 s after a queue of 40 ms, and no words are pushed meanwhile |
| Regions sent up to 11 copies in half a second, and then one or two | Meanwhile they take turns by network time, with one large bid a turn (`admission/rota.go`). That needs no message, and replaces the rest |
| A delivery was 15 deliveries at once, since every voter publishes an envelope | Meanwhile a voter that only saw the block on the chain leaves it for 500 ms to each able voter before it in its region. **Undone**, since a tester showed that it broke P4 |

These are single runs of the case with 15 relays on two cores, on a host whose load average was about 50. The relays had [a lower priority than the links](../two-cores.md#four-more-causes) in each.

| Relays | Seed | Headers refused | Refused or over 200 ms | Slowest delivery |
|---|---|---|---|---|
| 7f0bca1f | 1 | 42 of 472 | 114 | 952 ms |
| No pushes, and turns | 1 | 2 of 498 | 25 | 1,014 ms |
| The same, under a profiler | 2 | 22 of 482 | 61 | 1,567 ms, and 8 of 19 late |
| All three changes | 2 | 5 of 472 | 18 | 1,652 ms, and 3 of 17 late |

**Tests.** `TestRegionsTakeTurnsJustAfterAnOverload` and `TestWordsAreNotPushedInTheBurstAfterOneThatFilledTheCores`.
The first used to have one scheduler hear of two bids. It now has every region's scheduler, at each phase of the turns, with the same 100 ms between grants.

**Cost.** For those 30 s a large bid waits up to 750 ms for its turn, and a dated header waits for pulls to bring its proof.

**Still open.** The best bid can wait 2.8 s while the cores stay full: `TestTheBestBidIsGrantedInTimeThoughTheCoresStayFull`. Each block was published within 700 ms, but some relays answered their proposer after the second.

### What the turns broke

A tester (a model) throttled three regions once, for 1.5 s, and found the first two in the 30 s that followed. The table above is from before these fixes.

| Regression | Fix |
|---|---|
| A stuck relay took every turn of its region, and its neighbour's only bid was refused | The neighbours of a stuck relay keep no turn |
| A builder that kept lowering its bid left the auction empty for 21 of 30 requests | A lowered or urgent bid keeps no turn, unless the backlog is over 200 ms |
| On a busy host, any queue at all made small bids wait up to 2.8 s in S1's case | Turns go by for four backlogs a MiB of the usual bid |

`TestABidThatAnAuctionMayNeedKeepsNoTurn` and `TestAShortQueueCostsNoTurn` failed without them.

The tester then showed that each invalid block used up a turn, which left a slot unsold. That is worse than Y8, so the rest is back.
A turn is too scarce to spend on a bid that has not been checked, and 30 s is too long to remember one stall. S10's case was not run with the first change alone.

## Since the controller

[The onset of overload](../onset-of-overload.md) has the next changes. The test is now `TestASlotSellsThoughOneBidFillsAnInterfaceForLong`.

## Since the right of way

[Heavy bids now go one at a time](../right-of-way.md), and that test passes. What remains is `TestTheBestBidIsSavedThoughEachTakesASecondToCarry`.
