# A transport for long, lossy links

**Problem.** A bid must be everywhere within 1.5 times the link floor, so a payload cannot afford one repair round trip, and a
control message cannot wait behind a payload. Measurements between two machines before this work (150 ms round trip, 1.5 MB, until
the sender hears back) gave TCP cubic 1,677 ms with no loss and over 8 s at 1%, and TCP BBR 236 ms, 700 ms at 1% and 508 ms at 3%.
TCP was **not re-measured**: the shaper carries only UDP.

**Method.** `experiments/transports` sends through the shaper: 150 ms round trip, up to 1 ms of jitter each way, 1,500-byte packets,
random loss both ways, 2 s idle between messages, 12 messages a cell. Times are one way, so the floor is 75 ms. The 32-core machine
was shared and busy (load average 10 to 60), which shows in the worst cases. quic-go 0.66 had one stream, 32 MiB windows and no GSO.
kcp-go 5.7.6 ran in its fastest mode, with no congestion control and no encryption.

Median (worst) ms:

| 1.5 MB | No loss | 0.5% | 3% | Bytes per byte at 0.5% |
|---|---|---|---|---|
| quic-go | 121 (842) | 5,415 to 7,794, then over 8,000 | over 8,000 | |
| kcp-go | 92 (244) | 244 (414) | 399 (417) | 1.09 |
| kcp-go, 4 parity per 20 | 94 (246) | 95 (250) | 95 (404) | 1.32 |
| Ours, no parity | 81 (89) | 233 (254) | 237 (395) | 1.04 |
| **Ours** | 82 (118) | 82 (105) | 82 (112) | 1.09 |

| 250 KB | No loss | 0.5% | 3% |
|---|---|---|---|
| quic-go | 116 (437) | 316 (1,185) | 2,554 (4,176) |
| kcp-go | 78 (237) | 232 (273) | 238 (387) |
| kcp-go, 4 parity per 20 | 79 (233) | 79 (238) | 237 (357) |
| Ours, no parity | 76 (80) | 228 (229) | 238 (531) |
| **Ours** | 76 (83) | 77 (83) | 76 (77) |

| | quic-go | kcp-go | kcp-go with parity | Ours |
|---|---|---|---|---|
| 2 KB at 3% loss: needed a second trip, of 500 | 23 | 31 | 25 | 0 |
| 1.5 MB under a 100 Mbit/s cap, no loss | **228** (844) | 567 (755) | 614 (776) | 366 (388) |
| The same at 0.5% | over 8,000 by the fourth | 682 (905) | 640 (796) | 369 (389) |

Over 1,000 back-to-back messages for each size and loss, 1 of our 6,000 needed a repair.

**Choice.** Our own framing, with Noise, AES-GCM and the Reed-Solomon arithmetic from libraries. Parity is the whole gain: without it
we are about as slow as KCP. KCP with parity is the best library, but its groups are fixed and span messages, and it missed on 9 of 12
250 KB messages at 3%. QUIC reads random loss as congestion. It wins on a clean, capped link, where our full-rate start overflows the
queue and pays a round trip and 1.5 bytes per byte. That is the price of having no slow start, and setting the bulk rate avoids it.

**Other figures** (`go test ./internal/peer/transport -bench .`, same machine):

| | |
|---|---|
| CPU of sender, shaper and receiver together, on 2 cores | 3.4 ms per MB at 0.5% loss, 4.0 at 3%; a quarter system calls, a quarter AES-GCM |
| Parity for 3% loss; recovering 4 shards of 128 | 1.5 GB/s; 25 µs |
| A control message beside bulk at the full rate, 2 cores, no link delay | 0.11 ms median, 1.7 ms p99 |
| A restarted relay has sessions with all of 40 peers, 150 ms away, 3% loss | 200 ms on average |
| Four senders sharing a 200 Mbit/s cap | 162 Mbit/s of payload, 9% of packets dropped |
| 1,000 idle transports of 1,000 peers each, in one process (a one-off run) | 1.5 MB of heap each; 0.2 ms of CPU in 3 s for all |
| Shaper carrying 160,000 control packets and 300 MB a second | about 3 cores, no overflow; late by 0.2 ms median, 3 to 6 ms p99 |

The shaper's p99 misses its aim of 1 ms. It was measured with a load average of 47 to 100 on 32 cores, and not on a quiet machine.

**Wrong guesses.**

- Congestion was first "loss with a queue, or over 40%". A policer has no queue, so its drops were learnt as random loss: in the
  fake-clock model (`path_test.go`) it lost 37% of packets for good. Blaming new loss on a climbing rate brought that to 4%,
  at 92% of the cap. With a 50 ms queue the model uses 97% and loses 6%; with 500 ms it loses 13 to 19%.
- The link's speed was first measured across the gaps between messages. One stall on a quiet link would then have cut the rate to the
  little that was being sent. Only gaps within a message count now. This was found by reading, and has a test.
- Allowing control messages a 0.3% risk gave a 2 KB message two parity packets on every unmeasured link (2.14 bytes per byte).
  At 0.6% it gets one (1.60).

**Known limit.** Random loss above 40% is taken for congestion, and parity does not cover long bursts of loss: both fall back on repair.

## Many fetches into a capped link

Reading 400 bids back, 32 at a time, over links of 50 Mbit/s made the relays send 7.9 GB in 22 s, and 152 reads timed out. A search
asked another holder after each round trip and 70 ms, every holder sent the whole payload, and nothing cancels a transfer. Read-backs now double that
wait each time, which gave 3.6 GB, 18 s and 102 timeouts (one run each). Deliveries still hedge briskly, as there is one a slot.

The waste that remains is the price of having no slow start: each pair of relays begins at the full rate, and has a floor of 4 Mbit/s,
however many pairs share the link. A rate for each pair of regions would fix that, and is not built.
