# Making one machine tell the truth

## The problem

The devnet showed a bid-to-everywhere p99 of 207 to 223 ms where 40 separate machines showed 283 to 339. It gave uploads and
traffic inside a region free bandwidth. It also played one shape of traffic, and other shapes took 561 to 632 ms. Its checker
passed runs in which a region saved no bid for five slots.

## Interfaces

Each relay now has two queues, one each way, which all of its traffic shares.

| Option | Verdict |
|---|---|
| `tc` on loopback | Not tried. It needs privileges, and the devnet needs none |
| Slow the load's own connections | Not built. It would miss outside clients, which `--no-load` is for |
| A TCP proxy that draws on the same queues as the packets | Chosen |

A packet joins its receiver's queue when it arrives, not when it is sent. Otherwise a packet from Tokyo would reserve the
interface 90 ms ahead, and a neighbour's would wait behind it. A connection has one 32 KB chunk in the queue at a time, so uploads
slow each other down but seldom make packets overflow.

The table compares the relays of 3e12890, with 500 Mbit/s, against their figures on separate machines. The 32-core machine
had a load average of 13 to 36, of which the devnet was only a part. Times are in ms.

| Figure | Devnet | Separate machines |
|---|---|---|
| Headline p50 / p99, in runs of 6 and 5 slots | 210 / 265, and 210 / 266 | 224 / 339, 219 / 283, and 224 / 284 |
| Worst case p50 / p99, 4 slots | 408 / 526 | 342 / 480 |
| Added to p99 by a simulator of 100 ms | 120 | 113 |
| Bid answered p99 | 217 and 218 | 225 to 274 |
| getHeader p99 | 18 and 19 | 19 to 29 |
| A voter's CPU a slot | 1,280 and 1,410 | 2,800 |

So the headline's p99 is 6% under the two closer runs, and the worst case's is 10% over. CPU is out by half. My guess is that
loopback passes a run of packets in one piece, where a real interface handles each. The shaper needs spare cores: an earlier run of the
worst case, in which it was 9 ms late at p99, showed 820 ms.

## Mixed traffic

Each slot draws ordinary settings, so any shape that turns out slow can be played alone. Three things needed a decision.

**Whole bodies.** A tenth of 10,000 bids a second, at 3 MB each, is 24 Gbit/s. The load's machines have 500 Mbit/s each, so such
a slot would measure their queues. The scenario gives each region's builders 400 Mbit/s for whole bodies, and sends the rest
header-first. That still fills four fifths of one relay's interface.

**Values that top each other by a hair.** If every bid topped the last, one such slot would hold 40,000 best-so-far bids against
a few hundred in the others, and would own the percentiles. Its bids would look fast too, since each is overtaken at once. So
a builder tops the best bid of 20 ms earlier. Long slots of this kind still have about 2,000 best bids, so the report has a row for each slot.

**The cost of making bids.** The heaviest slot gives one load machine 20,000 bids of 2,000 transactions. Hashing each whole, at
the 3.5 ms a megabyte measured for unique payloads, would take 140 core-seconds. A 4-core machine has about 25 between two long bursts.

| Hashing one bid, ms | Whole | Only its changes |
|---|---|---|
| 250 transactions in 250 KB | 0.81 | 0.38, with the slot's blobs |
| 2,000 transactions in 2 MB | About 7, by proportion | 0.98 |

The load keeps a trie for each run of one builder's bids, and prepares two slots ahead. On four cores, one shard sent half of all
bids for 30 slots with a p99 lateness of 4.5 ms. No relay was listening, so it made no payloads for streams. Three of the
heaviest possible slots in a row were too much: one of them ran 600 ms late at p99.

## The checker

It passed partial faults for three reasons. A best bid was owed an answer only on a healthy network. Any slow disk excused every
refusal. Refusals were pooled, so one relay of forty could refuse for a whole slot. Each relay is now judged alone, and a slow
disk excuses slowness only. On the day of the change, `bridge`, `slow-majority`, `one-lan-link`, `partial-cut` and `one-fast-clock` failed.

The rule is that a relay decides its best bid, and not every bid. A relay may rightly shed lower bids under a flood, and the
report counts those refusals anyway.
