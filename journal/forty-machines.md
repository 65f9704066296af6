# Large blocks on forty small machines

## The question

On one machine the relays share 32 cores and a disk, and pay nothing for a network card. The simulator says that small machines behave differently: bids clump, and the window has little effect.
Is that so, where does a stored bid's time go there, and does [giving way](giving-way.md) gain there what it does not on one machine? Only separate machines can say.
The smallest cluster that gives each relay its own two cores has 40, and 15 more for the load.

## Runs

Each is four slots of `osprey` on one seed, with debug logs, in this order. The pool was busy: a third of the machines lost over 2% of their CPU to other tenants, and one a quarter. Times are p50 / p99 in ms.

| Build | Everywhere | Middle relay | Headers refused, of 1,764 | Longest control queue, MB |
|---|---|---|---|---|
| Before | 268 / 1,619 | 254 / 431 | 7 | |
| Giving way | 303 / 2,281 | 281 / 575 | 21, which broke P5 | 2.8 or more |
| Before | 253 / 456 | 238 / 398 | 1 | |
| **Control first** | 251 / 378 | 240 / 369 | 0 | 0.2 |
| Before | 239 / 986 | 229 / 376 | 8 | 5.0 |
| **Control first** | 245 / 391 | 233 / 382 | 0 | 0.3 |

## Why one voter lagged

The laggards were not the starved machines. They were two with slow processors in us-east, whose cores were full in a burst. Sampling their sockets showed
up to two seconds of control packets waiting, while the bulk socket kept draining. So the two classes had the opposite of the priority that was meant.

The control reader took the driver's lock, and asked the beacon node's socket for news, once for each message. Every bid and sync competes for that lock, and with full cores its holder is often not running.
The bulk reader needs it once for each payload.

Two changes were timed together. A batch of up to 128 control packets now takes one turn of the lock. And while a batch has 32 or more, the bulk reader waits.
The relay that was furthest behind the middle one then lagged by 38 and 66 ms at p99, where it had by up to 1,212. That was the starved machine.

## Where the time goes

Medians in ms from the grant, for bids with over 700 KB of new bytes, less the link's own time. The first column is one busy 32-core machine with eight bids a second.

| | One machine | Forty, in a burst | Roofline at 1 Gbit/s |
|---|---|---|---|
| Received | 17 | 29 to 34 | 8 |
| Valid | 23 | 39 to 45 | 8 |
| At the slowest holder | 41 | 70 | 10 |
| Synced there | 47 | 79 to 82 | 12 |

"Received" includes the time that the load takes to make the payload. The slow machines' profile is flat: system calls take 20%, the core 17%, and reading bulk 11%.
Their tunnels take about a third of the busy time besides. With links of 110 to 150 ms, a stored bid is visible after 240 ms at the median and 300 at p90, so no scheduling can reach 290 at p99 on these machines.

## The next questions

- Does `osprey`'s burst take over 10% longer with 1,000 relays than with 40, and what happens when a region dies while a tenth of the followers restart? One machine [cannot get 1,000 relays ready](cold-start.md#at-1000-relays) beside a load.
- Do the promises hold through real partitions and power losses?

The smallest cluster for both has a 2-core machine for each of 35 voters, 20 of 8 cores for the followers, and the load's 15.

**Partitions and power losses.** In eight slots of `osprey` on 40 relays, us-east was cut off in one burst, us-west's voters lost power in the next, and both European regions were cut off in the third.
Then the other 28 voters lost power together, early in an auction. All eight slots were sold, no promise was broken, and none of 3,164 majority-side headers was refused. 333 of the 1,411 acknowledged bids were read back.

**A thousand relays.** Each slot's bid-to-everywhere, as p50 / p99 in ms. The same seed on 40 relays gave 248 / 409.

| | First slot | Second | Third | Fourth | Fifth |
|---|---|---|---|---|---|
| No fault | 526 / 5,546 | 272 / 489 | 287 / 454 | 276 / 406 | |
| us-east dies for 15 s in the fourth, as a tenth of the followers restart | 1,217 / 8,575 | 247 / 716 | 318 / 500 | 272 / 631 | 429 / 1,639 |

Both runs refused 2% of headers, and broke P1's and P5's rules on service in the first slot. Three deliveries took over 1 s. Neither run had a wrong answer.

I blamed the agreement on proposers' terms. A follower's profile showed handshakes instead: a relay that is unsure of a slot asks every other, and after a start all are unsure together.
That is a million calls, and a missed slot would do the same. With over 64 relays only voters now ask. **That has not been run at this size.**

The second run's fourth slot went unsold, since its proposer tried only ten relays, all of them in us-east. **Not explained:** its fifth slot was slow, and reads of saved bids failed for want of a holder. One bid had failed five times in 17 s when the run ended, so it was never read back.

I blamed repair, but a dead voter's history is copied only after 60 s. The logs show a wider fault. The region came back at 14:01:25, and within 3 s all 35 voters had lost their majority.
That was also when the relays were due to ask one another about the unsold slot, as they had in the slow first slot. Reads that succeeded took up to 3.9 s.
So the million calls are the likely cause, but the record cannot tell them from the 200 restarts, and neither has been reproduced. Repair [can delay reads too](bugs/reads-behind-repair.md).

## A second look

Three questions again need separate machines, and the same cluster.

- At 1,000 relays, is the first slot now as fast as the rest, and can every saved bid be read while a dead region's copies are repaired?
- What do full blocks and a finite pool cost on small machines, now that a slow network no longer feeds itself?
- Does the final code keep the promises through real partitions and power losses?

**A thousand relays** [collapsed, and were fixed](bugs/crowd-of-followers.md). After that, the run with a dead region read back all 29 bids that it tried, and no slot's p99 was over 645 ms. That collapse is the likely cause of the failed reads above.

**Workloads**, in the order that they ran. The first is from before that fix, and the rest are at 8bb43119. [The manual](../docs/performance.md#on-separate-machines) has their figures.

| Scenario | Seed | Middle relay, p50 / p99 in ms |
|---|---|---|
| `osprey` | 9401 | 247 / 424 |
| `osprey` | 9410 | 227 / 330 |
| `osprey-full` | 9411 | 316 / 516 |
| `osprey-pool` | 9412 | 220 / 305 |
| `osprey-full-pool` | 9413 | 269 / 399 |
| `osprey` | 9414 | 241 / 377 |
| `osprey-full` | 9415 | 331 / 527 |

**Partitions and power losses**, as before, at 72712701 on seed 9420. All eight slots were sold with no violation, 13 of 3,193 majority-side headers were refused, and 285 of 1,454 acknowledged bids were read back.
481 of its 2,703 best bids are counted as never having reached every relay. I did not find out how many of those only missed relays that were down or cut off.
