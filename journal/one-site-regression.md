# Why whole bodies became twenty times slower

**Problem.** In `one-site` (2,500 whole 1.5 MB bids a second, three relays) answers took 830 to 1,220 ms at p99 on 28ecfed, against 44 to 47 on
3e12890. A run took about 200 s of CPU against 72. The old relays were as slow under the new load (`devnet --relay`), so I ran `perf` over
the whole devnet, kernel included.

## The load read its memory before writing it

Page faults under the forging of transactions were 37% of all samples. The forge XORs a key stream over a new buffer. Reading a fresh page maps the
shared zero page, and the write that follows copies it and flushes the TLB of every core that runs the process. Hundreds of goroutines then
spin on the page table's lock. The collector is paused in a burst, so nearly every page is fresh.

3e12890 cleared its pooled buffers, which happened to write first. The pool was removed as needless, and the `clear` with it. Putting that
line back fixed the latency. No test guards it, since the fault is only one of speed.

The violations that I reproduced were all of P5, in runs that were void: a header request over 200 ms, with old relays too, and once a round
of the burst with two winners, at a load average near 200. None of the nine quiet runs below had any.

## The relay served clients that had left

A client that reads its refusal closes at once, but its FIN waits behind the unread body. So the relay held each such connection for 2 s, the sender's kernel
held up to 1.5 MB for it, and the slow reader spent all its time on them. A client that needs that reader, such as `urllib`, then lost its answer,
which `TestClientsThatHaveLeftDoNotCostAnotherItsAnswer` shows. The relay now sends an empty line after the answer, to which a closed socket replies with a reset.

Two runs of three slots each, side by side on a busy machine, under the repaired load:

| A beaten body is | Relays' CPU a bid, ms |
|---|---|
| Held for 2 s, or read slowly | 3.45, 3.55 |
| **Let go once its client has left** | 2.97, 2.97 |
| The same, with segments of 1,460 bytes | 2.93, 2.86 |
| Drained on a connection that stays open | 2.75, 2.84 |
| Dropped in the kernel, by 3e12890's relays | 2.10, 2.29 |

Draining saves another 0.2 ms and [costs a winner 180 ms on a real link](beaten-bodies.md), so the connection is still closed. That row had `isWorthKeeping` always true,
windows left to the kernel and a 512 KiB buffer. Small segments (the commit "Offer senders Ethernet's segment size on every link") were meant to keep the
sender's buffer at 130 KB. It fell only from 3.9 MB to 0.87, and they were dropped.

On the 500 Mbit/s link a winner among 170 beaten bodies a second still takes 27 ms, and 28 at the slowest. By its source, hyper, which rbuilder uses, also
closes once it has such an answer. It pays a handshake for each beaten bid. It was not run.

## Wrong guesses

- Reconnecting and narrow windows looked like the cause. They are the 0.2 ms above.
- c-kzg seemed to be a third of a relay's CPU. Most of that was its loading, which waits for idle time and so lands inside a run on a busy machine.
  Three relays made 80 checks for two slots' pools of 48 blobs. A relay checks a blob itself until it learns of a bid that carries it.

## Result

Three alternating runs on a quiet 32-core AMD EPYC machine, with the same seeds. Each build ran its own load. A star marks a void run.

| Case | Build | Answer p99, ms | getHeader p99, ms | Relays' CPU a bid, ms |
|---|---|---|---|---|
| Noisy, 4 slots | 3e12890 | 60\*, 45, 45 | 28\*, 13, 9 | 2.5\*, 2.5, 2.4 |
| | Now | 54, 64, 60 | 8, 8, 10 | 3.3, 3.6, 3.7 |
| Rising, 3 slots | 3e12890 | 98\*, 77\*, 84\* | 56\*, 25\*, 40\* | 4.5\*, 4.4\*, 4.6\* |
| | Now | 118\*, 108, 76 | 18\*, 24, 46 | 5.8\*, 6.0, 6.2 |
| JSON and gzip at 250 bids a second, 2 slots | 3e12890 | 111, 68, 69 | 7, 7, 9 | 9.3, 7.5, 8.3 |
| | Now | 112, 187, 146 | 6, 7, 7 | 9.1, 10.0, 10.1 |

A relay still spends about 1 ms a bid more than it did, and misses the target of 2. The rest of the difference is spread over C code (mostly blob proofs),
the scheduler's wake-ups, reading wanted bodies and sending pieces as they arrive. Why JSON and gzip answers are slower at p99 was not found.
