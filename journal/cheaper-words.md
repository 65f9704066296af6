# Cheaper control messages, and a shorter wait for proof

## The problem

With [voters' words](bugs/c11-two-winners-for-a-date.md), a voter's CPU in `kestrel` rose from 1,613 to 2,086 ms a slot, and getHeader's p99 misses 80 ms.
In a profile of 40 relays under `osprey`, control packets took 25% of their CPU, and Go's scheduler and monitor about 20%. The codec took 6%, and the snapshot after each message 4%.

A simulated `kestrel` slot has about 260,000 messages: 103,000 pulls and replies, 74,000 pushed words, and 70,000 receipts, `Valid`s, votes and `Raised`s.

## What was kept

| Change | Its cost before | By itself |
|---|---|---|
| The codec sizes its buffers once | 6% | `BenchmarkReplyInABurst` allocates 7.4 KB in place of 9.2, and is no faster |
| No quorum of tips is counted for a parent that nobody has left | 1.7% | Not timed apart |
| A relay's region is found without a map | About 1% | Not timed apart |
| An attempt's age is tested before its stamps | Under 0.7% | Not timed apart |

None changes a message or an answer.

## What was tried

- **A codec that goes by offsets** (`experiments/words/codec-by-offsets.patch`). That benchmark took 24, 20 and 23 µs, against 30, 38 and 29. It was taken out again: under 2% of a relay's CPU is too little for `unsafe` in the parser of every message and record.
- **Tellers** (`experiments/words/tellers.patch`). A region sends its words only to the voter of each other region that has the next turn, which passes them on. With seven voters a region that is 17 messages a beat in place of 41.
- **A shorter hold.** A word waits 25 ms for a stamp that is late, in place of 50 (`bold.lateness`).

These are `kestrel` on 40 relays and one 32-core machine, with two slots and seeds 7301 to 7303. The later rows also have the other commits up to d69bc73b.

| | A voter's CPU a slot, ms | getHeader p99 | Bid to everywhere, p50 | p99 |
|---|---|---|---|---|
| 86bbd86d | 2,293; 2,110; 2,124 | 97, 89, 83 | 175, 164, 164 | 261, 215, 205 |
| What was kept, with offsets and the shorter hold | 2,137; 2,043; 2,005 | 92, 86, 83 | 165, 162, 162 | 216, 208, 215 |
| And tellers | 2,062; 1,906; 2,116 | 110, 88, 94 | 165, 162, 162 | 225, 196, 211 |

I expected pushed words to be most of the rise in CPU, since each wakes a voter. Tellers remove a sixth of all messages, and their gain is within the noise.
They put one more busy relay between a word and a proposer, and headers were slower in every run. They were not kept.

The shorter hold gained no more than like runs differ. In `TestAgreement` with tellers and four relays pausing, it took the p99 wait from 99 to 121 ms, and below it costs more dates when regions flap. It was not kept either.

The rest were tried only in `simulate kestrel --fast`, with four bursts of 1,500 bids a second and 40 rounds of requests in each.

| | Wait p50, ms | p99 | A voter's messages a second |
|---|---|---|---|
| As it is | 29 | 69 | 1,941 |
| Tellers | 29 | 72 | 1,709 |
| Tellers, and a voter that waits asks only the next three | 30 | 71 | 1,596 |
| Tellers, and no extra pulls from an awaited region | 33 | 80 | 1,683 |
| That, with a beat of 10 ms | 25 | 71 | 1,857 |
| As it is, with syncs of 30 ms | 40 | 87 | 1,329 |
| Tellers, with those | 47 | 93 | 1,156 |
| And a hold of 15 ms | 40 | 83 | 1,177 |

Tokyo needs the words of us-east, which take 75 ms, and us-east hears Tokyo's own stamps only 15 ms ahead. So 60 ms of the simulator's 69 are the links.
Only later stamps would shorten that, and they would lengthen bid-to-everywhere as much.

## Faults that strike a settled network

`TestHealthyRegionsGoOnSelling` gave the same figures with and without these changes. Its faults come while the voters are still wary from starting, and neither change applies then.
With 3 s in place of `staleLimit` before the bidding, the build as it is refuses more than that test shows, though less than the 1% that it allows.
Each cell has the requests refused, and those over 200 ms, in 100 seeds with a bid every 25 ms. No round had two winners.

| | Requests | As it is | Tellers | And the shorter hold |
|---|---|---|---|---|
| A region dies | 172,000 | 208; 0 | 272; 0 | 272; 0 |
| Two regions die | 143,000 | 872; 0 | 859; 1 | 881; 0 |
| Two regions flap | 143,000 | 418; 51 | 328; 56 | 368; 88 |
| One region of three loses two voters | 106,000 | 489; 7 | 266; 5 | 268; 6 |

The likely cause is that words lead by up to 100 ms until a fault is noticed, so that the voters that are left differ. That was not traced.
