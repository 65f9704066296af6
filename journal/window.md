# A window in place of turns

## The problem

The gate gave a turn every 40 ms, and stretched that by the largest of four estimates: the last transfer, a thrift rate, the median
lateness and a backlog. A slot's last bid waited for the timer like any other, and a slow region was still relied on.

## The design

The scheduler paces grants as TCP paces a window: the time between them is the usual bid's size, over the window, times how long
storing has lately taken. A queue at any interface, core or disk lengthens that time, and so slows the grants. Near regions store sooner and
send more, which is right, since their bids are visible sooner. Four megabytes in flight stop everything.

| Option | Result |
|---|---|
| A plain window, with no pacing | Not built. It fills in 35 ms and is then silent for 100, in all five regions at once |
| The usual size is the smallest of the last three, as the gate had it | Collapsed: 257 / 431 ms. Sizes vary from 6 to 250 KB, so the smallest is far too hopeful |
| **A moving average** | Kept |
| A window of 600 KB, and grants at least 20 ms apart | 218 / 304 |
| 400 KB, 35 ms | 204 / 257 |
| 450 KB, 25 ms, and later fixes | 198 / 256 |
| 300 KB, 30 ms | 193 / 259 |

These are p50 / p99 of `kestrel` on [the capped machines](pipeline.md), one run each. I chose 350 KB and 25 ms. **More grants did not give fresher
winners**, as last round also found. I had put that down to the cost of a launch's messages. It is the payload's packets: us-east is among the nearest
three regions of all five, so each of its voters takes four sevenths of every bid in the network.

## The last bid of a burst

A scheduler cannot know which bid is the last. It can see that one has gone unbeaten for 20 ms, which is rare in mid-burst, and let that go early.

My first rule did so whenever little was in flight. It wrecked the worst case (385 / 1,172 ms): a 1.5 MB upload takes 75 ms, is not yet in flight
meanwhile, and so every quiet bid was granted on top of it. Now an early grant is a loan, which the next one repays, so the rate holds whatever the
traffic. The worst case was then 355 / 638, against 480 / 610 for 3e12890.

A burst starts in every region at once, so with large payloads their grants stay in step and leave gaps of 300 ms. I expected that giving each region
its own phase of a common period (`staggered-regions`) would halve the wait. On a third set of machines it gave 323 / 605 ms, against 321 / 481
without, in one run of four slots each. I did not find out why. Rounding the period may have cost more than the phases gained.

## Racing a slow region

The scheduler sees every receipt, so it knows which region is late, and says so in each grant. The entry relay then adds the next nearest region.
The late one still gets its copy, which is how it shows that it has recovered.

At first any overdue receipt counted. Under load all were overdue, so every bid went to five regions, which made it worse. A region is now late only
when enough others were prompt with the same bid.

## Bids that cannot be trusted

In a burst a fifth of the uploads were whole bodies from senders that had yet to prove themselves, and all were beaten before they had arrived. Each
took 24 ms of an interface. While better bids are being stored fast, such a bid now waits 30 ms first. That is a real cost for one that wins.
[A later change](wasted-bids.md) asks the scheduler instead, and widens the window.

Keys are free, so strangers at one address share one grant at a time, and one probation for wasting it. I first applied that to every sender that had
not logged in. An end-to-end test showed that a stranger behind the same proxy could then slow a listed builder.
