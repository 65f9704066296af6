# Blobs that nobody needs, roles that move too far, and a region that dies

Three cases in which the new path was no better than 8133751's, or worse. The figures here are the simulator's p99 of bid-to-everywhere, in ms, for three seeds.
[Performance](../docs/performance.md) has those from separate machines.

## Blobs sent ahead

With 14 builders that share no blobs, a slot opens with 280 of them in each of four regions. Each was checked and copied at once, outside the window, and the first bids waited behind them all.
On separate machines that slot had a p99 of 1,755, against 939 for 8133751.

| Option | `private-blobs` |
|---|---|
| No limit | 2,318; 2,392; 2,441 |
| Each relay queues them, and starts one every 100, 200 or 400 ms (one seed) | 1,520, 1,222 or 1,248 |
| None is sent ahead (one seed) | 999, but its p90 is 584 where the others have about 400 |
| **The voter that would check a blob takes it or refuses it, at 20 a second for the region, and 40 at once** | 1,038; 1,159; 1,433 |

A limit at each relay has to be low enough for eight relays with different blobs, which is too low for one block's public ones. Every relay of a region already asks the same voter about a blob,
so a limit there counts each blob once. A refused blob needs no queue, since it travels with the first bid that has it. That also removed the asker's fallback of checking and sending the blob itself.

What is left is the bids themselves: each builder's first has 3.1 MB that no holder has, and a region sends one such bid at a time.

On 40 machines, four slots of `private-blobs` had a p99 of 1,301 against 2,322 for 8133751, with 30% less CPU and a third fewer bytes between regions. The slot of `mixed` fell from 1,755 to 781.

## Where an overloaded relay's time goes

Relays that fell behind had used under half of their two cores, so I first blamed the machines' network. Sampling the sockets showed that the queues are the relay's own: up to 12 MB of bulk and 4 MB of control.
The machine is often full all the same, since its tunnel takes most of the other core. A profile of five of us-east's voters under `private-blobs`:

| Work | Share of CPU |
|---|---|
| Blob proofs | 41% |
| Among those, an entry relay's own after it has waited 150 ms for a neighbour | 8% |
| System calls, nearly all for packets | 18% |
| The core's rules | 4% |
| Hashing; sealing and opening | 3%; 4% |

So proofs are the next bottleneck when blobs are many. Each region checks the same blob for itself, and the fallback repeats a neighbour's work on the busiest relay.
Some relays also had a control queue with a core idle, which I have not explained. Waits for the relay's locks were under 5% of the time of the thread that reads it.

## Roles

In that slot the new path sent about 30% more bytes between regions than 8133751. My first guess was that moving roles explained all of the 2 GB. It did not: the old path sent nearly as much.
But under a load that makes every timer late, voters were passed over one after another, each new holder needed every blob, and at last a fourth region was added. Now roles stay put once most of
a region is short of CPU, and only slow disks add a region. The simulator's timers are never late, so it cannot say what this gains by itself.

## A region that dies

A region counted as dead after 600 ms of silence. Until then every bid went to it, and was tried again about 200 ms later. Only us-east matters much, since it is among the nearest three of all five.
Now a region whose news is overdue is raced by the next, as one with slow disks already was. `simulate kestrel --outages` kills each region in turn.

| News is overdue after a round trip and | p99 | Cost |
|---|---|---|
| Never | 748; 837; 637 | |
| **160 ms** | 457; 500; 525 | A few needless fourth copies in a calm auction |
| 80 ms (one seed, in us-east's slot) | 403, against 561 at 160 | A fourth copy of most bids, and 15 to 30 ms on the other slots |

On separate machines it fell from 657 to 481. The target is 300. Reacting cannot reach it: the bids on their way when a region dies are 120 ms old, noticing takes at least 100, and the next bid takes 200. Only a fourth copy of every bid could, at a third more bytes.

## What lost

**A blob enters each region at the voter that its name picks** ([patch](../experiments/true-window)). Every region sends the same public blobs to us-east, so I expected that passing on only the first copy would
cut a cold start by a third. It gained nothing, and the uneven shares of a hash slowed a late winner.

| | Cold start with no blobs ahead | A late winner, mean | `private-blobs`, first 3 s |
|---|---|---|---|
| Stripes in turn | 383 | 393 | 1,173 |
| By name in far regions | 392 | 452 | 1,285 |
| By name at home too | 433 | 447 | 1,337 |

So a cold bid is bound by its entry relay, which takes the bytes in and sends them out again. At 36 µs a packet that is 136 ms for 2.5 MB. With links of 110 to 150 and 30 for the other hops,
a late winner's roofline on these machines is 275 to 315 ms, which is over its target of 250.

**Only the best-placed region sends in a burst.** eu-west's bids need 110 ms of links and Tokyo's 150, so most of Tokyo's are overtaken. I gave the simulator that knowledge for free, with eu-west's grants
up to twenty times closer and the others' a hundred times further apart. The median fell from 209 to 200 at best, and the p99 rose from 262 to 272 or more, since a slot's last bids then wait. Lending a grant to one relay, and not eight, gave 257.

The fourth copy has since been built, as [a spare region](spare-region.md).
