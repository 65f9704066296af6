# S10: a slow network made more work for itself

**Partly fixed.** A network that is short of CPU everywhere can still save almost nothing.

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

## What is left

- With the cores full, holders miss polls and seem dead. Retries and hedges then send whole payloads to new holders, which was half of all bytes. `TestFullCoresAndAMissedPollSendNoLargeBidAgain` is expected to fail.
  [More patience](../../experiments/swamped) saved 55 and 12 bids where its control saved 57 and 5, so it was not kept.
- After a stall, control packets stay at four to five times their usual rate for 4 to 6 s. Calls, claims and pulls are each repeated on their own timers, and by detours too.
- The transport's rate is for each pair of relays. With 600 pairs its floor is 300 MB a second, which is more than the collapsed network sent.

**A wrong guess.** I first blamed parity that grows with congestion. It was a sixth of the bulk packets.
