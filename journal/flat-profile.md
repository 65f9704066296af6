# A flat profile

## The problem

In `osprey` a voter took 2.0 to 2.7 s of CPU a slot (target 1.4), and 0.31 to 0.36 with no load (target 0.25). One launch took about 36 ms, against a roofline of 12.
No function had over 6% of the profile. A control message took 83 µs in a relay, where a benchmark encodes and decodes a reply in 19. So I took the cost to be cold memory. The VMs have no counters that could confirm it.

## Method

Within an hour one build's voters took 3,994 and then 3,224 ms on the same VM and seed, as other work on its host changed. So [each change ran on some of one run's relays](../experiments/paired), beside the build before it, under `perf`.
Those figures are a voter's ms over two slots and their read-backs. Which relays were holders moves the total by about 4%, so each row gives the part that its change touches. The load and the shaper's rules did not change.

## What each change gains

| Change | Measure | Before | After | Of a voter's CPU |
|---|---|---|---|---|
| **The heap has huge pages** | Page faults | 134 | 43 | 2.3% |
| | Control, on 40 lightly loaded relays | 749 | 704 | 1% more |
| **The codec goes by offsets,** and a field carries its own size | Control, likewise | 804 | 732 | 2% |
| | Both of those, in `osprey` | 1,071 | 911 | |
| **A short-lived goroutine grows its stack once** | Growing stacks, two runs | 68, 59 | 24, 30 | 1% |
| **Fewer allocations** for words, system calls and a piece's holders | Allocating, two runs | 269, 265 | 251, 253 | 0.4% |
| **Pieces are found in a flat table,** a batch at a time | The courier's receiving and the pack's sharing, % | 5.4 | 4.3 | 1.1% |
| **Pushed words stop at a sale** | Messages in the second after it, in the simulator's story | 8,229 | Under 3,600 | 2% by arithmetic. [One earlier pair](cheap-control.md) had 8 |

The codec by offsets had lost twice. This time it also takes an empty field without a call, and makes a slice that has no pointers without reflection. I did not find out which of those made the difference.

**A mistake.** The heap was first grown by one block of 256 MiB. Go clears all of a block if any of it has been used, so now and then a relay began with that much memory, and its peak was 466 MB. Blocks of 4 MiB end that.

**What huge pages cost.** In one pair of `osprey-full`, peak memory rose from 447 to 466 MB, and CPU fell only from 2,100 to 2,032 ms. The kernel may fill gaps that Go has given back, so only the first 256 MiB are advised. No long run has checked that.
On a machine whose memory is fragmented, a fault may also wait for compaction. That was not measured.

## Together

These changes alone, on 2e1bacef. The runs alternated on a 32-core AMD EPYC VM of their own, with seed 7311 and two slots, each build under its own devnet. None had a violation.

| | Without | With |
|---|---|---|
| A voter's CPU a slot, ms | 2,574, 2,697, 2,619 | **2,365, 2,433, 2,297** |
| Bid to everywhere, p50 / p99 | 171 / 213, 182 / 243, 168 / 211 | 169 / 234, 174 / 222, 167 / 205 |
| Peak memory, MB | 387, 385, 401 | 399, 409, 389 |
| Seconds that the cores waited for their host | 8, 38, 9 | 2, 30, 2 |

**CPU fell by 10%, and the headline did not clearly move.** The first, cold runs took 3,154 ms, which was void, and 2,554.
On a calm Intel VM, with the day's other changes, a voter took 1,503 and 1,508 ms. An idle one took 353 against 397, in one run under `perf`. So neither target is met.
A lightly loaded run of 15 relays showed no gain. Nor did forty separate machines, where a voter took 3.1 to 3.2 s with the first two changes.

## What failed

| Option | Result |
|---|---|
| Profile-guided optimisation, from 40 relays' own profiles | Control took 872 and 852 against 838 and 860. All of a voter took 3,462 and 3,428 against 3,370 and 3,525. A first build took 6 minutes of CPU |
| The program's text in huge pages | Control took 912 against 911 |
| The node's timer as a `timerfd` | The scheduler took 447 against 491, and the timer 208 against 186. A voter has only 880 ticks a slot |
| Six threads for each relay, in place of two | A launch took 32 and 23 ms, against 31 and 21. So launches do not wait for Go's threads |
| Blaming TCP for slow uploads on separate machines | In the worst run they came at a few relays throughout, which looks more like a starved machine. A builder's slow start after a pause was not measured |

Replies without words were not tried again. The stream of top bids reads the words whenever there are bids, which is three quarters of a slot.

## What stands in the way

In a slot a voter reads control packets 6,100 times and payloads' 2,500 times. It takes about 1,000 each of pulls, replies and receipts, 1,500 pushed words before they stopped at a sale, and 44,000 packets of payload.
The profile is of the run that took 1,508 ms. The roofline keeps the same messages and bytes. It counts hashing, ciphers and signatures as measured, and the rest by arithmetic.

| A voter's ms a slot | Now | Roofline | Which assumes |
|---|---|---|---|
| Waking: Go's scheduler, its monitor, and reading sockets | 290 | 60 | 6.4 µs for each of 9,000 reads, which is what a packet costs in a batch |
| Control: decoding, the rules, snapshots, checkpoints, replies and the timer | 430 | 90 | 15 µs for each of 6,000 messages and ticks, with warm caches |
| SHA-256 | 105 | 105 | One stream at a time. Go has no library that hashes many |
| AES-GCM | 40 | 40 | Go's, which does not use the wide instructions |
| Payloads otherwise: copies, look-ups, expanding, sending and writing | 305 | 60 | Eight passes over 60 MB, at 8 GB/s |
| Signatures, proofs and Keccak | 70 | 70 | |
| The collector and stacks | 60 | 0 | |
| Tables, monitoring, beacon nodes and builders' streams | 210 | 50 | A guess |
| **All** | **1,510** | **475** | |

**Half goes on being woken for small messages.** No single cost in that half is over 5%, so only fewer messages can gain much. Three things would each give 2 to 3%:

- In the simulator a quarter of replies need two packets, and so parity. Words are 60% of a reply's bytes, and a voter keeps its last doubt for ever.
- Every relay that hears a proposer's preferences runs the choice itself, so a voter serves about 240 calls a slot for them.
- A snapshot follows each of 5,500 batches and ticks, and most are never read.

### One launch

[Traced](../experiments/one-launch) medians in ms, from one run. Two other runs took 32 in all for the first column, and 23 for the second.

| Stage | 950 KB | 240 KB | Roofline, for 950 KB |
|---|---|---|---|
| The builder is asked, and the load makes the block | 3.9 | 3.2 | 0.1 |
| It is coded, and its first chunk comes | 1.7 | 2.6 | 0.5 |
| Upload | 7.9 | 2.7 | 7.4 |
| Checks, and the manifest leaves | 2.6 | 2.6 | 0.5 |
| It arrives, and then the last chunk | 6.4 | 4.7 | 2.5 |
| The holder's check | 0.7 | 1.1 | 0 |
| Gathering, writing and syncing | 2.9 | 1.1 | 0.8 |
| **The whole** | **31** | **21** | **12** |

None of these changes was aimed at one stage, and the 36 before was measured on another day. The largest gaps are the load's own work, which a real builder has done already, and other launches' bytes in the same interfaces.
The load could make its blocks sooner, but that would move the figure and not the relay, so it was left.

## A lead

Stopping words moved the simulator's dice, and for one commit seed 231 broke `true-record`. Every disk had lost an old copy, all relays crashed as a slot's bidding opened, and 10 of 23 later died for good.
The rest recorded that slot's block and never stated its value, which the check expects of them. I believe that they could not vouch for their disks with so many silent. The next commit moved the dice again, so it was not mended.
