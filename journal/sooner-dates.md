# Sooner dates, and losing a region

Times are in ms, and pairs are bid-to-everywhere at p50 / p99. Simulated figures are from `simulate kestrel --fast --set traffic.steady_ms=500`, so nearly all their bids are in bursts.
With `--outages`, us-east, eu-west, us-east and us-west died in turn, as in `osprey-outages`. Like runs differ by about 2 / 8.

## How long a relay has a bid and does not show it

[The trace](where-the-time-goes.md) put 28 ms in its row for receipts, the date and timers. About 15 of those are links: it counts the last relay's own way, and us-west's is 97.5 where most have 82.
`where timeline` gives the rest, for us-east's launches in the bursts of one run each.

| From `Valid`, at the median | `osprey-pool` | `osprey` |
|---|---|---|
| The sync that us-west needs, and its link | 110.5 | 116.5 |
| The first relay shows the bid | 112 | 118 |
| The last does | 116 | 125 |

So 6 to 9 ms were to be had, less the hops to a coordinator, a follower and the probe.

| Simulated `osprey`, seeds 1; 2 | Time | Dated header, p99 |
|---|---|---|
| Before | 161 / 206; 161 / 206 | 10; 10 |
| **Words move on only at beats** | 159 / 203; 160 / 209 | 10; 12 |
| **And the slack covers a quarter of the copies,** where it covered half | 158 / 201; 160 / 204 | 10; 12 |
| And 4 less slack, with leads 3 shorter | 158 / 201; 157 / 199 | 13; 11 |
| Instead, leads with no pad | 160 / 204 | 14 |
| The bound: a notice 22 shorter, and 20 less slack | 157 / 199 | 16 |

A word was pushed each 10 ms, but any reply took it further. A date had to allow for that. Now news has until the next beat, so the notice is 5 shorter on average and pushed words are the same. It costs about 4% more messages in a burst, which was not traced.

These were not built.

- **Notice from the upload's start.** The last row bounds its gain at about 1 more. No voter echoes a bid before some receipt, which comes after `Valid` anyway. It needs a further message to every voter, and a builder that stalled would hold all words back.
  A bid that is staged during its simulation would gain up to 30, since its receipts come first. That needs a forecast of the verdict.
- **A date for each region.** A moment has one winner everywhere, so near relays could show a bid early only by showing what a proposer would not get. The measure goes by the last relay in any case.
- **Shorter gaps.** At half of the delay, where it is three quarters, `osprey` had 160 / 206 with 11% more bytes. `osprey-pool` gained 2 / 1 with 15% more launches.
- **Yielding for less long,** 40% of a bet: 162 / 202.

## Why `osprey-pool` was no faster

A region dropped its further copies for 15 s once its launches were 12 ms late, and 25 more for each new MB. A holder hashes the whole payload however little is new, so small launches met that limit in a healthy network.
Us-east's floor is then 122.5 where it was 97.5, and the other regions still yield to it. The limit is now 25, which is what dropping them costs.

| Simulated `osprey-pool`, seeds 1 to 3 | Time |
|---|---|
| Before | 153 / 193; 148 / 182; 152 / 191 |
| **Without that fallback** | 139 / 178; 135 / 176; 138 / 178 |
| And with the sooner dates | 137 / 171; 135 / 172; 138 / 175 |

A limit of 25 gave the same as none. On simulated small machines `osprey` had 448 / 1,163 and 488 / 764 with the old limit, and 486 / 909 and 575 / 958 with the new.
On running relays it trips by chance. A run in which it did not had 150 / 186. The same seed later had 139 / 177, with all of this page and a cheaper upload. In a run of `osprey-outages` it did, and us-west's death then found no spare and took 414.

The rest of that tail is Tokyo's quiet bids, at 178 to 192. Their links take 150, and one launch's own path the rest.

## Losing the region that launches for all

| Cause | Change | Simulated p99 without it, and with |
|---|---|---|
| The others waited out their bet, and launched 100 after the death | **A bet ends when its region misses a beat.** They launch after 50 | 304, 270; seeds 3 to 5 |
| Launches counted as overdue by the round trip to a majority that included the dead region, so gaps widened | **Silent regions are left out of that** | 285, 270; the same |
| The new spare was sent a whole payload. That was twice any recent launch, so it had the region to itself for 130 | **A size stays tried** while launches of half of it follow | 294, 258; seeds 1 and 2 |
| Receipts of a lost region's last bids were awaited by their dates, which jitter puts late | **They are awaited by its last message** | Not timed |
| One of those that was overdue still left the farther ones awaited, so answers took up to 290 while regions flapped | **None is awaited once one is overdue** | Not timed |

The first two rows had a further change, which was dropped. Regions took a rival's new floor at once, where they average eight. Without it the three seeds had 248, 249 and 247. Before any change seed 1 had 298.

| Not kept | p99 |
|---|---|
| No new spare in place of a quiet region | 269, against 258 with the size kept as tried. A second loss would find no spare |
| The second-best region does not yield while one is lost | 260, against 258, with 4% more bytes |

What is left is mostly the links. Without us-east the best floor is eu-west's 142.5, which is 45 more, and Tokyo's is 175. A bid then takes about 186 from its launch, and its wait for a carrier comes on top.
So a loss of us-east cannot cost under 40 at the median.

### After a stall of the disks

On running relays one stall of 230 ms marked every holder as slow. Bids then went to the nearest majority of regions though one of those was dead, and no holder finished them. That run took 627 and refused 32 of 1,543 headers.
A silent region no longer counts toward that majority, and a bid that it strands is finished whatever the disks have lately done. In the simulator's story 16 of 1,000 requests were refused, and now none.

### After a cut

A region that had been cut off timed its launches once the cut healed, and took their 2 s for a queue. So it had no spare in the next slot, when us-west died, and bids took up to 428. That is the order of `osprey-outages`.
A launch no longer counts if most regions fell silent meanwhile. In the run that showed it, 162 / 349, the other three slots' worst bids took 271, 216 and 238.

### On running relays

These are `osprey-outages` on a 32-core VM, alternately, on new seeds. "Waited" is the seconds for which its cores waited for their host, and over 20 is starved.

| | Before (98191e9c) | At 25e94c4b, with late leads, and cuts still taken for queues |
|---|---|---|
| Time | 282 / 904; 234 / 663; 182 / 454 | 399 / 985; 179 / 310; 175 / 258 |
| Waited | 518; 420; 59 | 816; 3; 42 |
| Refused, of about 1,530 | 0; 32; 0 | 99; 0; 0 |

One run of each broke P5's 200 ms, both starved. All missed the target of 240, and they are too uneven to show a gain.
The last build ran once, on a shared machine, on the seed that had given 162 / 349. It had **161 / 240**, refused none of 1,537 headers, and took at most 68 over one in the burst. Its four slots' worst bids took 256, 215, 281 and 219.
On a shared machine, in two slots of `osprey`, the last relay showed a bid 5.3 after its receipt could have come, at the mean, where it had been 9.7. That run had 157 / 194, and a dated header 16 at p99.

## Refusals

[R13's page](bugs/r13-tied-words.md#waiting-for-a-missed-beat) has those on a bare quorum.

Rounds that no relay answered on long links were reproduced in the simulator. Links were 140% of Kestrel's, three builders replaced their bids, and one region was cut off just before another crashed. With one fault, or firm bids, there were next to none.

| Of 3,600 rounds, in 100 seeds | Unanswered |
|---|---|
| v0.6.1 | 12 |
| Before | 21 |
| With words that move on at beats, and wait for a missed one | 35 |
| And leads that widen late | 23 |
| **Or leads that leave time for a cut** | 12, and 15 and 13 in later builds |
| Both, in four later builds | 9, 10, 12, 14 |
| The same, but dates still allow for the full lead | 16 |

- **Leads widen at once** when a region is lost, so voters speak past bids that were dated for the old leads. [Widening them later](../experiments/late-leads) was not kept. In the last build no delay, one link's and two left 15, 13 and 13 rounds.
  With two, a request just after a loss waited 24 at the median where it had waited 7. With either, one case of `TestHealthyRegionsGoOnSelling` failed. That test also fails on half of other seeds before any change here, so its passing says little.
- **A cut is stamped at most 211 ahead,** and over such links its way and a lead are longer. So voters heard of cuts too late. While any bid is replaceable, leads now leave time for that. Kestrel's links are too short for it to matter.

## Top bids that are shown early

`TestNoTopBidIsShownBeforeADatedRequestWouldGetIt` delays news by up to 150. It passed on its own seeds, but failed on three of six other sets before any change here, with 26 early showings.
Nearly all were of bids that a relay had only long after their dates. Such a bid is now shown once a quorum is known to echo it.
That left 23 in twelve sets, mostly of bids that were on time at a relay which lacked the words. Only proof could cure those, and outside the burst it would cost each bid a round trip.

## A late delivery that other dice found

In seed 163 a block's publisher died, and the asking relay's node refused the block while importing it. Its next try waited out a pause, and kept a deadline that the block's votes had lifted meanwhile. So it was dropped, and the payload came 56 ms late.
Each round now brings that deadline up to date.
