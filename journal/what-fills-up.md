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
In that first series `osprey` took 320, 260 and 227 at p99, against v0.7.0's 267, 362 and 257. Staked bids took 634 against 596, and collateral 405 and 451 against 630 and 621. No run broke a promise.

## After the changes

The build is d0c2a32e, on new machines. Their hosts were calmer than those of the first table, so **compare with v0.7.0 beside it, and not with that table.** No run is left out, and none broke a promise.

| Forty machines | `osprey`, seed 8411 | 8412 | 8413 | Staked | Collateral |
|---|---|---|---|---|---|
| p50 / p90 / p99 | 175 / 214 / 252 | 163 / 194 / 222 | 165 / 194 / 223 | 308 / 377 / 426 | 225 / 297 / 414 |
| v0.7.0 | 179 / 234 / 271 | 169 / 206 / 231 | 166 / 202 / 233 | 299 / 395 / 502 | 216 / 292 / 377 |
| The limit | 93 / 112 / 156 | 87 / 112 / 154 | 90 / 112 / 155 | 149 / 180 / 184 | As `osprey` |
| Launches a second; those that led | 38; 31 | 43; 33 | 40; 30 | 25; 19 | 39; 26 |
| The same for v0.7.0 | 41; 32 | 40; 31 | 39; 30 | 44; 25 | 49; 34 |
| **Stages: typical; slowest 1%** | | | | | |
| Until the carrier is due | 15; **97** | 10; 48 | 9; 33 | 29; **123** | 21; **148** |
| Until its grant | 9; 7 | 7; 14 | 7; 4 | 8; 6 | 12; 8 |
| Made, coded and uploaded | 21; 21 | 17; 19 | 17; 47 | 24; 14 | 21; 41 |
| Validation | 4; 9 | 3; 2 | 4; 20 | 105; 120 | 107; 111 |
| Copies, less the link | 12; 15 | 10; 13 | 8; 14 | -92; -104 | -83; -77 |
| The holder's check and sync | 6; 5 | 6; 6 | 5; 3 | 5; 7 | 8; 5 |
| Links | 88; 116 | 90; 100 | 93; 95 | 95; 88 | 99; 130 |
| After the last receipt. With stake that is mostly the second opinion | 20; 12 | 20; 25 | 21; 18 | **136; 183** | 40; 64 |
| **When half / 90% / the last had finished** | | | | | |
| Holders have synced a typical bid | 37 / 47 / 55 | 32 / 41 / 45 | 30 / 37 / 42 | 40 / 59 / 73 | 46 / 62 / 70 |
| Relays show a typical bid | 164 / 172 / 175 | 153 / 161 / 163 | 156 / 163 / 164 | 278 / 290 / 308 | 204 / 220 / 225 |
| The same for the slowest 1% | 186 / 274 / 283 | 200 / 220 / 227 | 221 / 227 / 234 | 339 / 359 / 436 | 310 / 383 / 430 |
| **In the bursts: the middle machine; the busiest** | | | | | |
| Computing, % of the cores | 37; 64 | 40; 66 | 35; 68 | 34; 70 | 44; 77 |
| In the kernel, % of the cores | 23; 41 | 24; 39 | 22; 39 | 21; 44 | 27; 44 |
| A thread waits for a core, % of the time | 24; 54 | 26; 52 | 23; 59 | 23; 63 | 33; 70 |
| The disk is busy, % of the time | 2; 5 | 4; 7 | 3; 7 | 3; 9 | 5; 14 |
| Sent, Mbit/s | 173; 304 | 203; 351 | 189; 293 | 148; 485 | 189; 451 |
| Packets, thousands a second | 23; 50 | 34; 61 | 31; 55 | 24; 72 | 35; 73 |
| The busiest sender between regions, Mbit/s; v0.7.0's | 163; 178 | 184; 187 | 147; 152 | 125; 127 | 98; 82 |

`osprey` gained 9 to 19 ms at p99 in all three pairs, though its figure now includes the proof of each top bid. That proof was not timed by itself here. Headers gained most. No UDP buffer overflowed, where v0.7.0's did with stake and with collateral.
The leading region's sending is hardly more even than before, whatever the model showed.

**Why the last were last.** The slowest bids still wait for a launch. With stake or collateral the last relay is also 50 to 80 ms behind the 90%, and is most often in Tokyo.

One machine played seed 8201 again at 117c105a. It was quicker than for the first table: v0.7.0 now took 154 / 176 / 198, with 1.9 s of CPU a voter where this build took 2.0. [Alternated runs](figures-after-the-window.md) on another machine show no gain for `osprey`.

| One machine | `osprey` | Staked |
|---|---|---|
| p50 / p90 / p99 | 152 / 173 / 193 | 259 / 298 / 359 |
| Launches a second; those that led | 55; 41 | 45; 35 |
| Until the carrier is due, and granted: typical; slowest 1% | 12; 38 | 25; 83 |
| Made, uploaded, checked, copied and synced | 27; 44 | 30; 60 |
| Links | 93; 97 | 92; 97 |
| After the last receipt | 19; 22 | 113; 146 |
| Half / 90% / the last relay shows a typical bid | 146 / 150 / 152 | 247 / 258 / 259 |
| The same for the slowest 1% | 178 / 197 / 202 | 361 / 371 / 385 |
| In the bursts: computing; in the kernel; a thread waits; the disk is busy, % | 61; 22; 30; 42 | 61; 23; 32; 55 |

## What stands in the way

| Target | What stops it | The measurement |
|---|---|---|
| `osprey`, 180 | No stage is large. The links and one winner for each date take about 115 ms, a launch 27 to 44, and the wait for one 12 to 38. More launches only fill the busiest machines | The tables above, and the gap of 15 ms |
| Staked, 300 | A second region must get the block, run it and be heard, which ends 113 to 183 ms after the copies. The slowest bids also wait 83 to 129 ms for a launch | The tables above |
| Staked and replaceable, 320 | Not traced. It is 15 to 123 ms slower than in v0.7.0 | [The alternated runs](figures-after-the-window.md) |
| Collateral, 240 | The slowest bids wait 156 ms for a launch on forty machines, whose busiest is 77% full | The table above |
| 300 MB between regions | The copies that are needed, with parity and control, come to about 310. An overtaken launch's bytes have left before news of the better bid can come | [Bytes between regions](bytes-between-regions.md) |
| 1.4 s of CPU a voter | The profile is flat. Half of a large launch's time is its bytes on the interfaces | [What a payload costs](payload-costs.md) |
