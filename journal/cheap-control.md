# Cheap control

## The problem

In `osprey` a voter took 2.3 to 2.9 s of CPU a slot (target 1.4), and 0.5 to 1.0 with no load (target 0.25).
All figures here are from one 32-core VM that others were using, with `perf` running. Like runs differ by about 5% in CPU. Runs that had to share their cores are left out, except for profiles.

| Share of the relays' CPU, before | `osprey` | Idle |
|---|---|---|
| Control packets: reading, decoding, the rules and replies | 29% | 39% |
| The node's timer | 6% | 9% |
| Go's scheduler and monitor thread | 13% | 30% |
| Payloads: bulk in and out, and the store | 26% | |

The profile is flat. Inside control the rules take 12%, the codec 6%, sending 3% and snapshots 2%.
A reply takes 9 µs to encode and decode in a benchmark, and about 26 in an idle relay, whose caches are cold at every wake. So fewer wakes and fewer messages gain most.

Background work is not why main was slower than v0.6.1, as far as a profile by half-seconds shows: tables, records and monitoring took about 1% of the burst's samples.
Tables' writes come after the sale, and at 4 s before the next slot.

## What changed

| A voter's CPU a slot, ms | Before | After | Bid to everywhere, p99 |
|---|---|---|---|
| Sends that wake nobody, loops that wait and one snapshot a batch, together: idle | 503 | 323, 387 | |
| The same, in `osprey` | 2,290 | 2,178 | 266, then 296 |
| Those and look-ups without maps: idle, alternated | 467, 453 | 309, 357 | |
| Pushed words stop at a sale, in `osprey` | 2,017 | 1,853 | 288, then 267 |

The `osprey` rows are one pair each, of two slots. An idle voter's threads were switched in 9,000 times a slot in place of 16,000.

The unwatched sockets were then timed by themselves, in two alternated pairs on a later build with closer pacing. They saved 1 and 3% under load. Whether they cost time is not settled.

| | A voter's CPU, ms | Bid to everywhere, p50 | p99 |
|---|---|---|---|
| Watched | 1,903; 2,068 | 155, 162 | 198, 206 |
| Unwatched | 1,891; 2,004 | 160, 162 | 198, 224 |

**A send woke a thread.** Go's poller watches each socket for room to write, and the kernel signals that whenever a packet has left. An idle voter made 6,641 `epoll_pwait` calls in 6 s for 1,230 reads that had packets.
Relays now send from sockets on the same port that the poller does not know. The devnet's shaper does the same, so builds must be compared under one devnet.

**Loops polled.** An idle voter's goroutines woke 70 times a second for Pebble's compaction schedulers, 50 for the crier, and 20 each for the stake's evidence and the waiver. They now wait for work.
A relay's tables compare with the same peer at the same moment, so that their calls can share packets. The judge of payments and the feed of top bids still look every 50 ms.

**Pushed words outlasted the sale.** They were the commonest message, at 213 a second over a slot in the simulator, against 210 pulls and replies and 104 receipts.
They now [stop at a sale](flat-profile.md).

**A batch** takes one snapshot, unless a message causes something that a client could hear of. Its pulls go last.

## What was not kept

| Option | Gain | Why not |
|---|---|---|
| No words in replies while no proposer is expected (`experiments/words/wordless-polls.patch`) | With the first form of the stop at a sale: 1,969 to 1,864 ms, in one pair | The first request then waits a round trip. In `TestOneWinnerWhereExchangesSayLittleOfTheTime` a date 150 ms old was forgotten meanwhile, and refused |
| The codec by offsets, again | Decoding took 4.7% with it and without | I took the cost for allocation and cold memory. [A third try](flat-profile.md) gained |
| Rounds that do not hurry in a burst | 85 pulls a second in place of 105, in the simulator | A dead neighbour is noticed in 280 ms and not 175, by arithmetic. p99 was 235 against 224 |
| Hurried polls of only those neighbours that have been silent | Not built | Two of six usually are, against three that are polled now |
| A region's polls through a hub | Not built | One hub makes 32 messages a round in place of 61, but its death would make its region stale. Two make 64 |
| Receipts and words through hubs | Not built | Each voter still wakes once for each, a hop later. Bundling them costs up to a beat, as [tellers](cheaper-words.md) did |
| The node's timer as a `timerfd` | Not built | It would wake one thread and not three, but Go looks at the network only every 10 ms while its threads are busy |

## A starved relay

Two voters were each confined to one core, and stopped for 14 ms in every 20. They stored almost nothing, as they were passed over, and p99 was 302 against 253.
When one was the last to show a bid, the first relay had shown it under 30 ms earlier. So a relay that is short of CPU does not fall far behind by itself.

## What is left

A voter still handles about 550 control messages a second, at about 110 µs each with the wake-up, the timer and the reply. So neither target is met.
Pushed words that no request is waiting for could go to a socket that wakes nobody, and is read at each beat and each request. By arithmetic that saves 3 to 4% of a burst.
Each vote writes a whole checkpoint, for 1.3%, and new goroutines grow their stacks, for 1.8%. Payloads and validation are now over half of a burst.
