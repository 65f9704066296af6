# Why not plain gossip

**Problem.** The obvious way to spread a max-register is to pass each new header to 3 random peers. At 10,000 bids a second that
should mean about 30,000 messages a second per relay and winners that are seconds stale. Does it, and is "forward only what improves
the register" enough of a cure?

**Method.** These figures come from **a model, not from 40 running relays**: the shared 32-core machine (AMD EPYC, load average 30
to 70) could not run them at this rate. `experiments/naive-gossip` plays the `kestrel` scenario's bids, delays, jitter and 0.5% loss
as discrete events. Each relay has 2 cores and one unbounded FIFO queue. It drops duplicates, checks each new header, merges it and
forwards it. The second rule changes only the last step. Each step costs the CPU time of the real code, measured at the start of
each run with `GOMAXPROCS=2`:

| Step | CPU per header, three runs |
|---|---|
| One hop on the encrypted transport, over loopback, half charged to each end | 14 to 15 µs |
| Decoding and hashing 332 bytes | 0.4 µs |
| Checking the builder's BLS signature | 1.41 to 1.60 ms |

## Results

`go run ./experiments/naive-gossip -seed N` for seeds 1 to 3, 20 slots each. Cells are the median of the three runs, and times are
in ms. Messages are those sent per relay. Bid-to-everywhere covers the burst's best-so-far bids, and leaves out the misses. The final
winner's time is the median over slots, to the last relay that ever gets it.

| Values | Signatures | Forward | Messages/s in the burst | Messages a slot | Deepest queue | Everywhere p50 | p99 | Missed | Final winner | Relays that never get it | Slots with such a relay |
|---|---|---|---|---|---|---|---|---|---|---|---|
| tight | checked | all | 3,689 | 15,365 | 3,864 | 500 | 2,524 | 0.40% | 3,121 | 2.0 | 56 of 60 |
| tight | checked | if better | 231 | 416 | 317 | 113 | 234 | 0.68% | 332 | 2.1 | 52 of 60 |
| tight | unchecked | all | 21,666 | 15,366 | 7 | 40 | 117 | 0.34% | 251 | 2.4 | 48 of 60 |
| tight | unchecked | if better | 246 | 422 | 2 | 58 | 154 | 0.52% | 273 | 2.3 | 50 of 60 |
| rising | checked | all | 3,691 | 15,365 | 3,902 | 446 | 1,283 | 0.02% | 3,137 | 2.1 | 50 of 60 |
| rising | checked | if better | 769 | 886 | 565 | 185 | 383 | 0.03% | 512 | 1.9 | 53 of 60 |
| rising | unchecked | all | 21,681 | 15,368 | 8 | 17 | 52 | 0.02% | 251 | 2.4 | 50 of 60 |
| rising | unchecked | if better | 1,448 | 1,145 | 3 | 17 | 52 | 0.04% | 255 | 2.0 | 52 of 60 |

The "checked, if better" rows vary most: p99 ran from 153 to 304 ms with tight values, and from 202 to 461 ms with rising ones.
Both the seed and the measured signature cost differ between those runs.

- **The flood is real.** A relay sends 15,365 messages a slot, 2.85 for each bid, which at 10,000 bids a second is 28,500 a second.
  The burst's own 500 ms show 21,700, because headers are still spreading when it ends.
- **The staleness comes from signatures, not from packets.** Two cores check about 1,350 headers a second, so queues reach 3,900
  and the final winner is 3 s late. The same limit holds sending to 3,700 a second, so the full rate and the stale winners never
  show in one run. Without checks nothing queues, but one forged value would then win the slot everywhere.
- **Suppression cuts messages 37-fold with tight values, and 13 to 17-fold with rising ones.** Queues still reach the hundreds, since
  this rule checks every new header, beaten or not.
- **Neither rule agrees on the winner.** One round of fanout 3 misses about 5% of relays. Later bids hide that for all but the last
  few, so "missed" looks small, yet in 80 to 93% of slots some relay never learns the bid that matters.

## Against Tollgate

Tight values, 40 relays, 0.5% loss:

| | Messages per relay per second in the burst | Everywhere p50 / p99, ms | Missed |
|---|---|---|---|
| Naive, unchecked (model) | 21,666 | 40 / 117 | 0.34% |
| Naive, checked (model) | 3,689, with the rest queued | 500 / 2,524 | 0.40% |
| Forward if better, checked (model) | 231 | 113 / 234 | 0.68% |
| Tollgate (simulator, seeds 1 to 3) | 1,518: 1,686 per voter, 343 per follower, 2,260 at the busiest | 150 / 163 | 0 |
| Tollgate (real, on 40 separate 2-core machines) | 1,670 packets, 4,060 at the busiest | | |

The simulator row is `go run ./internal/lab/sim/cmd/simulate kestrel --relays 40 --seed N`. It runs the real protocol on the same links
at the same bid rate. Its computing takes no time and its bids enter at uniformly random relays, so its closest match is the
unchecked model.

Tollgate sends a thirteenth of naive gossip's messages, but **about seven times as many as suppressed gossip, and its median is
slower**. The gossip models do less: they move no payload, store nothing, and serve a header as soon as they see it. Tollgate serves
a bid only once a majority of regions hold its payload, and keeps talking so that a relay knows when it is cut off.

**Decision.** Keep the idea that a beaten bid goes no further, and drop random forwarding. It cannot back a promise about every
relay, and it cannot tell silence from a partition.

**Wrong guess.** Rising values were expected to defeat suppression, since every bid is a new best. They do not: bids are 0.1 ms
apart and links take tens of ms, so most are overtaken on the way.

**Limits.** The model flatters gossip: no payloads, HTTP, garbage collection or full socket buffers, and each slot starts with empty
queues. It is harsh in that it neither batches signature checks nor skips those of beaten headers, and it has no anti-entropy, which
would mend the misses at the price of more messages. Those variants were not measured.
