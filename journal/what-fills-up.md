# What fills up

## The question for separate machines

On forty machines, shorter gaps between launches gave more launches and often twice the tail. No earlier table shows a full resource, but those give the middle machine, and no packets or kernel time.
What fills up at 45 to 50 launches a second, and on which machines? One machine cannot say, since its relays share cores and its packets never meet an interface.

The smallest cluster that plays `osprey` at full size has 40 relays of two cores, and 15 machines for the load. It plays main, and main with a fixed gap of 15 ms to push it past the limit, and then staked bids.

## Before any change

The build is 2175d33c. The method, and how the limit is counted, are in [where the time goes](where-the-time-goes.md#method). Each column is one run of three slots, and times are in ms.
The one machine was slower than in earlier tables: a voter took 3.3 to 3.5 s of CPU a slot in this build and in v0.7.0, and v0.7.0 took 191 / 652 / 830 on the same seed. Of the forty, nine tenths lost under 9% of their CPU to other tenants.

| | One machine: `osprey` | Staked | Forty: `osprey` | With a gap of 15 ms | Staked |
|---|---|---|---|---|---|
| p50 / p90 / p99 | 177 / 433 / 609 | 301 / 378 / 445 | 248 / 381 / 516 | 305 / 760 / 991 | 376 / 567 / 865 |
| The limit | 91 / 111 / 152 | 138 / 174 / 184 | 93 / 112 / 156 | 94 / 113 / 156 | 150 / 180 / 184 |
| Launches a second in the burst; those that led | 37; 27 | 34; 23 | 35; 22 | 40; 22 | 23; 13 |

The limit for staked bids counts one simulation. With the second it is 200 to 220.

| Stage: typical; slowest 1% | One machine: `osprey` | Staked | Forty: `osprey` | With a gap of 15 ms | Staked |
|---|---|---|---|---|---|
| Until the carrier is due | 10; **266** | 23; 109 | 29; **232** | 48; 256 | 47; **441** |
| Until its grant | 7; 4 | 10; 10 | 15; 21 | 16; 26 | 22; 46 |
| Made, coded and uploaded | 16; 126 | 24; 48 | 33; 28 | 39; 16 | 40; 96 |
| Validation | 4; 36 | 103; 111 | 6; 3 | 7; 3 | 117; 105 |
| Copies, less the link. Staked ones end before the verdict | 12; 51 | -78; -23 | 22; 38 | 33; **431** | -70; 23 |
| The holder's check and sync | 5; 13 | 11; 10 | 11; 11 | 14; 4 | 11; 13 |
| Links | 101; 123 | 101; 117 | 100; 122 | 108; 163 | 87; 101 |
| Receipts, the date's margin, timers and the probe | 23; 7 | **105**; 79 | 31; 80 | 40; 113 | **123**; 130 |

| When half / 90% / the last had finished | One machine: `osprey` | Staked | Forty: `osprey` | With a gap of 15 ms | Staked |
|---|---|---|---|---|---|
| Holders have synced a typical bid, from its grant, less the link | 35 / 40 / 42 | 53 / 75 / 81 | 63 / 84 / 94 | 80 / 102 / 120 | 74 / 103 / 130 |
| The same for the slowest 1% | 201 / 222 / 227 | 131 / 147 / 155 | 70 / 74 / 79 | 382 / 461 / 710 | 160 / 210 / 246 |
| Relays show a typical bid | 169 / 175 / 177 | 279 / 294 / 300 | 220 / 234 / 248 | 266 / 290 / 306 | 359 / 367 / 377 |
| The same for the slowest 1% | 569 / 599 / 626 | 419 / 429 / 462 | 456 / 478 / 535 | 995 / 1,002 / 1,012 | 913 / 921 / 955 |

| In the bursts. For forty: the middle machine; the busiest | One machine: `osprey` | Staked | Forty: `osprey` | With a gap of 15 ms | Staked |
|---|---|---|---|---|---|
| Computing, % of the cores | 73 | 79 | 50; **78** | 56; **81** | 49; **77** |
| In the kernel, % of the cores | | | 31; 45 | 33; 47 | 31; 47 |
| A thread waits for a core, % of the time | 48 | 52 | 35; **73** | 45; 74 | 35; 76 |
| The disk is busy, % of the time | 49 | 61 | 2; 7 | 3; 9 | 4; 19 |
| Sent, Mbit/s | | | 109; 202 | 139; 271 | 117; 381 |
| Packets in and out, thousands a second | | | 16; 35 | 25; 48 | 23; 53 |
| Packets that full UDP buffers dropped, in the whole run | | | 0 | **16,249**, at five relays | 419, at one |
| A voter's gossip, messages a second | | | 1,529 | 2,133 | 1,525 |

**What fills up is the CPU of the busiest machines, and most of that is the path of packets.** About 60% of the computing is in the kernel, and half of a machine's is outside the relay, since tunnels carry its packets. Disks and links are nearly idle.
The busiest are the entry relays that launch most, which also hold and forward.

**There is no room for a higher rate.** The short gap gave five more launches a second, and no more that led. Copies queued at the fullest holders until their buffers overflowed, and late answers brought 40% more gossip. That run broke P5's 200 ms.

**Why the last were last.** With the usual pacing the slowest bids waited for a launch. On forty machines 85% of the slowest tenth were carried from us-west or Tokyo, which carried 32% of all bids: the best-placed region had stopped launching.
With the short gap one holder was last for 82% of them. Staked bids also wait over 100 ms after their last receipt.

So launches must be better chosen and cheaper, and not more frequent.

## The second question for separate machines

The window, and most other changes since, gained in the model and little on one machine. Do they carry over to forty machines, where `osprey` should take 250 ms at p99 and collateral 300? And what does [proving each top bid](bugs/early-top-bids.md) add there?
The same cluster plays main alternately with v0.7.0.

**The first series asked the wrong thing.** Its rosters had been written by v0.7.0, so main (5b547794) played two slots of three at level 8, while the level rose. The window then spans no regions, and no bid is pledged. So it is played again, with each build's own rosters.
