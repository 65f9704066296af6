# Where the time goes

## The question for separate machines

On one machine forty relays share 32 cores and a disk, so it cannot say whether a relay with two cores of its own is computing, sending, on disk or waiting, nor which relays are last and why.
It also misjudges pacing: gaps that won there refused headers on small machines. So `osprey` is run at full size before the redesign and after it.
The smallest cluster for that has 40 relays of two cores, and 15 machines for the load.

## Method

[`experiments/where`](../experiments/where) joins the clients' history, the relays' debug logs and ten readings a second of each machine. A run is three slots of `osprey`, with about 1,100 best bids, and reads back 20 bids.
A best bid is everywhere when the last relay shows its **carrier**: itself, or a better bid. "Typical" is the mean of the 45th to 55th percentiles. Times are in ms.

**The limit** is the [roofline](roofline.md) of the same bids. A bid leaves when it is due, its new bytes pass once through a gigabit interface, a sync takes 1 ms and 1 ms a MB, and each relay waits only for the three receipts that can reach it first.

The 40 machines have 1,500-byte packets, and tunnels that use their cores. Their processors differ. **The pool was starved:** other tenants took over 38% of the CPU of a tenth of them, and over 60% of one's. No machine was replaced, and no run is left out.

## Before the redesign

The build is 371d8588. One machine ran seed 7201, while other work used some of its cores. Forty ran seeds 7211 and 7212, alternately with v0.6.1.

| p50 / p90 / p99 | 371d8588 | v0.6.1 | The limit |
|---|---|---|---|
| One machine | 188 / 228 / 255 | | 88 / 112 / 152 |
| Forty, seed 7211 | 306 / 469 / 647 | 280 / 403 / 556 | 88 / 112 / 152 |
| Forty, seed 7212 | 281 / 384 / 573 | 363 / 683 / 952 | 95 / 113 / 152 |

| Stage | One machine: typical | Slowest 1% | Forty: typical | Slowest 1% |
|---|---|---|---|---|
| Until the carrier is due | 10 | **85** | 47; 33 | **252; 543** |
| Until its grant | 8 | 5 | 17; 18 | 10; 38 |
| Made, coded and uploaded | 16 | 18 | 25; 26 | 21; 33 |
| Validation | 6 | 5 | 9; 10 | 5; 13 |
| Copies, less the link | 10 | 10 | 24; 20 | 65; 10 |
| The holder's check and sync | 6 | 6 | 10; 11 | 17; 7 |
| Links | 88 | 82 | 105; 97 | 80; 121 |
| Receipts, the stamp, timers and the probe | **43** | **48** | **68; 67** | 222; 32 |

| When half / 90% / the last had finished | One machine: typical | Slowest 1% | Forty, seed 7211: typical | Slowest 1% |
|---|---|---|---|---|
| Holders have it, from the grant, less the link | 30 / 40 / 42 | 30 / 40 / 43 | 52 / 70 / 78 | 76 / 83 / 92 |
| Holders have synced it, likewise | 36 / 47 / 49 | 35 / 44 / 47 | 58 / 79 / 89 | 84 / 100 / 109 |
| Relays show it, from when the best bid was due | 184 / 185 / 187 | 258 / 258 / 259 | 268 / 279 / **305** | 365 / 371 / **673** |

| The 40 machines in the bursts, both seeds | Middle | 90th percentile | Most |
|---|---|---|---|
| Computing, % of their cores | 37; 39 | 57; 55 | 62; 62 |
| Taken by other tenants, % | 5; 5 | 38; 43 | 63; 61 |
| A thread waits for a core, % of the time | 29; 34 | 49; 50 | 76; 58 |
| The disk is busy, % of the time | 2; 3 | 5; 6 | 11; 8 |
| Sent, % of a gigabit | 9; 10 | 16; 17 | 17; 20 |

**Machines mostly waited.** The middle one was idle for over half of the burst, and its disk and interface for nine tenths. They waited for the next grant, for the links, and for a stamp's time to come: on one machine a relay had its three receipts about 40 ms before it showed the bid.
A second of the burst had 49 launches on one machine, of which 31 led, and 28 to 30 on forty, of which 16 to 18 led. So the first thing to change is how relays coordinate: when a bid leaves, and when it counts.

**Why the last were last.** On one machine there is no tail among relays, and the slow bids are those that fall in a gap between launches. On forty the tail is a slower machine.
With seed 7211, one relay that lost 63% of its CPU was last for 97% of the slowest tenth, and 300 ms behind the rest. With seed 7212 no one relay was last for over 20%. Less CPU for each relay shortens that tail.

## The second question for separate machines

The first build with the redesign, 0ec9e21d, was faster on one machine and far slower than v0.6.1 on forty starved ones. Which of its extra work is to blame: the fourth region's copies, the hedges that go to starved voters, or the finishing of echoed bids?

One run of each, on seed 7231 at 5c33c4db, on a calmer cluster. Like runs differ by more than these do, so none was kept.

| Build | p50 / p99 | Copies synced in a second of the burst |
|---|---|---|
| v0.6.1 | 225 / 337 | 411 |
| As built | 222 / 341 | 510 |
| No hedge goes to a strained voter | 207 / 335 | 492 |
| Only three regions | 237 / 899, with one starved relay last | 368 |
| Both, and no finishing | 230 / 367 | 329 |

0ec9e21d had taken 357 / 1,117 and 373 / 1,207 against 295 / 467, and both runs broke P5's 200 ms. It finished bids sooner, and ran on worse hosts. The runs cannot tell those two causes apart.

## After the redesign

The relays' code is that of 629834f8. One machine ran seed 7201 again, with nothing else on it. Forty ran three new seeds alternately with v0.6.1, on a starved pool again: other tenants took 28 to 39% of the CPU of a tenth of them, and 49 to 67% of one's.

| p50 / p90 / p99 | Now | v0.6.1 | The limit |
|---|---|---|---|
| One machine | 156 / 179 / 197 | | 88 / 112 / 152 |
| Forty, seed 7241 | 259 / 398 / 630 | 279 / 398 / 699 | 95 / 113 / 151 |
| Forty, seed 7242 | 241 / 317 / 378 | 274 / 354 / 422 | 94 / 112 / 152 |
| Forty, seed 7243 | 238 / 345 / 425 | 247 / 314 / 374 | 92 / 111 / 151 |

| Stage | One machine: typical | Slowest 1% | Forty: typical | Slowest 1% |
|---|---|---|---|---|
| Until the carrier is due | 9 | 21 | 32; 25; 24 | **318; 99; 86** |
| Until its grant | 4 | 9 | 14; 10; 11 | 9; 53; 6 |
| Made, coded and uploaded | 16 | 24 | 34; 25; 30 | 27; 34; 34 |
| Validation | 3 | 4 | 6; 5; 6 | 11; 5; 15 |
| Copies, less the link | 8 | 9 | 19; 21; 20 | **149; 48; 113** |
| The holder's check and sync | 7 | 20 | 11; 10; 10 | 7; 25; 12 |
| Links | 82 | 103 | 103; 106; 98 | 110; 87; 108 |
| Receipts, the date's margin, timers and the probe | 28 | 16 | 40; 39; 40 | 18; 51; 64 |

Here "Links" is the way of the receipt that the last relay needed, which may be shorter than the farthest relay's. The difference falls in the last row.

| When half / 90% / the last had finished | One machine: typical | Slowest 1% | Forty, seed 7243: typical | Slowest 1% |
|---|---|---|---|---|
| Holders have it, from the grant, less the link | 26 / 29 / 31 | 37 / 40 / 44 | 49 / 64 / 66 | 115 / 168 / **231** |
| Holders have synced it, likewise | 32 / 36 / 37 | 46 / 56 / 66 | 55 / 71 / 77 | 125 / 175 / **237** |
| Relays show it, from when the best bid was due | 154 / 156 / 156 | 182 / 197 / 206 | 223 / 231 / 238 | 370 / 411 / 438 |

| Machines in the bursts | The one machine | Forty: middle | 90th percentile | Most |
|---|---|---|---|---|
| Computing, % of the cores | 65 | 36 to 37 | 50 to 56 | 65 to 74 |
| A thread waits for a core, % of the time | 28 | 29 to 31 | 49 to 53 | 57 to 67 |
| The disk is busy, % of the time | 55 | 2 | 4 to 6 | 5 to 9 |
| Sent, % of a gigabit | Not measured | 7 to 9 | 16 to 20 | 20 to 25 |

**On one machine the gap between launches is no longer the tail.** It fell from 85 to 21, and 34 of 42 launches a second lead. What is left above the limit is one launch's own path, about 38, and its slow syncs on the shared disk.

**On forty, slow machines stand in the way.** The best-placed region launches about 60% of the carriers, so its voters are the busiest, while the middle machine is idle for over half of the burst.
A region's receipt needs all four of the holders that were asked, so one starved holder makes a launch late, and the controller then widens every gap: there were only 24 to 27 launches a second.
Two starved relays were last for about 65% of the slowest tenth. The next things to try are to choose holders and forwarders by how late their copies are, and to give a starved relay less to read.

## Alternated runs on one machine

Each is `osprey` on a fresh 32-core VM. "Waited" is the seconds for which its cores waited for their host. Each set began with one short run of each build, which is left out unless it failed.

| Build | Slots | p99 | v0.6.1 | Waited; v0.6.1 |
|---|---|---|---|---|
| 7b6431d6 | 5 | 1,650, 1,494, 1,827 | 2,173, 1,174, 929 | 973, 670, 483; 948, 879, 672 |
| 686d9122 | 3 | 213, 211, 214 | 287, 269, 263 | 2, 3, 1; 43, 1, 2 |
| The code of 629834f8 | 3 | 375, 227, 1,037 | 834, 285, 605 | 117, 12, 300; 288, 11, 377 |
| 629834f8 | 3 | 296, 261, 379 | 392, 312, 295 | 56, 34, 19; 192, 52, 19 |
| e6048ac4, whose relays are the same | 2 | 213, 240, 229 | 331, 326, 249 | 12, 51, 4; 152, 43, 2, each over four workloads |

The first host had about a third of its CPU taken. All of 7b6431d6's runs there broke P5's rules on service, and refused 11 to 18% of headers. One also broke P1's rule on the best bid and left a slot unsold.
v0.6.1 refused 27, 7 and 0%, and broke P5's rules in two. Neither sold its short run's slot. [The onset of overload](onset-of-overload.md) was changed after that.
In the third set, one run of v0.6.1 broke P5's 200 ms. In the fourth, 629834f8's first run had three slots and debug logs, waited 50 s, took 216 / 689, and had one violation. Its rule was not printed.

686d9122 is from before that change, and had the calmest host. It was not alternated with the later builds, so what the change costs calm traffic on running relays is not known.

## The third question for separate machines

Roles now go to the voters whose timers are least late. The simulator says that this helps on starved hosts, but its starvation is a model. Does it help on forty real machines, and what is last there now?

It helped. These ran alternately, on a pool where other tenants took about 17% of the CPU of a tenth of the machines, and half of one's. None had a violation.

| p50 / p99 | c26767aa | 2e1bacef, before the grades | getHeader p99 |
|---|---|---|---|
| Seed 7401 | 207 / 301 | 226 / 323 | 31; 43 |
| Seed 7402 | 222 / 345 | 245 / 407 | 51; 66 |

## The fourth question for separate machines

[Right of way](right-of-way.md) made `osprey` slower on the simulator's small machines. Does it on real ones? The build is run with and without it, alternately with v0.6.1.
The same machines then have a run with real partitions, power losses and a destroyed machine, which one machine cannot give.

**This pool was far more starved,** with 37 to 54% taken from a tenth of the machines and 54 to 67% from one. No machine was replaced, no run is left out, and none had a violation.

| p50 / p99 | 2e3207dc | a5faad5f, without right of way | v0.6.1 |
|---|---|---|---|
| Seed 7411 | 322 / 735 | 308 / 852 | 330 / 643 |
| Seed 7412 | 295 / 696 | 228 / 362, in the least starved run | 323 / 1,090 |
| Seed 7413 | 331 / 785 | 284 / 630 | 301 / 497 |
| getHeader p99 | 118, 174, 109 | 199, 65, 167 | 186, 184, 110 |
| A voter's CPU a slot, s | 2.9 to 3.1 | 3.1 to 3.2 | 3.4 to 3.5 |

So on such hosts **this release is no faster than v0.6.1, and right of way may cost time:** the median was worse with it in all three pairs. The logs do not say when the way was needed, so that is not proved.
The simulator with `--fast --tenants` gives 205–228 / 295–391 with it and 200–225 / 301–391 without, on seeds 1 to 4. On its small machines p99 is 697–1,026 with it and 386–816 without.
Letting only bids of over 1.5 MB be heavy gave 737–845 there, and was not kept.

| Stage, ms | c26767aa, seed 7402: typical | Slowest 1% | 2e3207dc, seed 7412: typical | Slowest 1% |
|---|---|---|---|---|
| Until the carrier is due | 17 | **79** | 45 | 31 |
| Until its grant | 10 | 16 | 14 | 52 |
| Made, coded and uploaded | 29 | 44 | 42 | **122** |
| Validation | 7 | 5 | 5 | 0 |
| Copies, less the link | 12 | 26 | 31 | **161** |
| The holder's check and sync | 8 | 39 | 12 | 14 |
| Links | 100 | 119 | 98 | 75 |
| Receipts, the date's margin, timers and the probe | 41 | 27 | 48 | **260** |
| **The whole; the limit** | 223; 88 | 355; 152 | 296; 94 | 715; 152 |
| Half / 90% / the last of the relays show it | 210 / 220 / 223 | 314 / 344 / 355 | 251 / 272 / 296 | 495 / 554 / **715** |

| Machines in the bursts: middle / 90th percentile / most | c26767aa | 2e3207dc |
|---|---|---|
| Computing, % of the cores | 37 / 51 / 62 | 38 / 54 / 64 |
| Taken by other tenants, % | 4 / 17 / 53 | 12 / 48 / 55 |
| A thread waits for a core, % of the time | 27 / 50 / 53 | 35 / 52 / 64 |
| The disk is busy, % of the time | 2 / 5 / 6 | 3 / 7 / 13 |
| Sent, % of a gigabit | 9 / 16 / 18 | 11 / 18 / 21 |

**What stands in the way.** The last relay must show the bid, and a machine that loses half of its CPU shows it 160 ms after nine in ten have. Three such relays were last for 94% of the slowest tenth.
Entry relays and builders cannot be chosen, so their stalls count too. Where hosts are calmer, machines still mostly wait: there were 29 launches a second with the cores 37% busy, since a gap is three quarters of a launch's delay. A shorter gap was not tried there.

### With faults

Seed 7414 played eight slots at 2e3207dc. us-east was cut off for 8 s, four of us-west's voters lost power for 10 s, a us-east voter's machine was destroyed, both European regions were cut off for 6 s, and all relays lost power 4 s after the last slot began.
P1 to P4 and P6 held, and all 727 bids that were asked for were read back. **P5's rule on service broke:** 58 of 3,259 majority-side headers were refused or took over 200 ms. Seven slots sold. The eighth's proposer was on the minority side of a cut.

## The figures of record on one machine

[Later runs](#the-final-figures-on-one-machine) replace most of these. They ran on four fresh 32-core VMs, with no warm-up. Seeds 7500 to 7503 played 2b5217b5, 7510 to 7512 a40e732c, and the rest 466f33d1. The last nine rows had a VM of their own.
Each build ran under its own devnet. v0.6.1's lacks far twins, the strong builder and the jumping scenario, so `experiments/workloads/lab-for-b5f9d0b1.patch` gave it those. The patch changes only the lab.

`mixed` had `network.interface_mbit=500`, and `osprey-full` had `traffic.burst_rate=1000.0`. A simulator is `osprey` with `relay.simulator_delay=90ms`, and collateral adds `traffic.collateral_eth=1`.
In a pair, v0.6.1 is second. "Waited" is over a batch of up to three workloads on one seed.

| Workload | Seed | p50 / p99 | v0.6.1 | getHeader p99 | MB a slot | Launches | A voter's CPU, ms | Memory, MB | The load was late, p99 | Waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `replacing-osprey` | 7500 | 219 / 338 | 264 / 467 | 74; 106 | 869; 608 | 428; 395 | 3,604; 4,055 | 452; 432 | 3; 3 | 19; 127 |
| `mixed` | 7500 | 121 / 180 | 144 / 225 | 17; 92 | 328; 407 | 255; 590 | 1,959; 2,838 | 226; 218 | 2; 1 | 19; 127 |
| `replacing-osprey` | 7502 | 200 / 310 | 214 / 414 | 27; 112 | 898; 729 | 472; 503 | 3,089; 3,376 | 461; 436 | 2; 2 | 1; 1 |
| `mixed` | 7502 | 142 / 207 | 148 / 180 | 11; 86 | 154; 160 | 207; 218 | 1,324; 1,529 | 149; 131 | 1; 1 | 1; 1 |
| `osprey-strong-tokyo` | 7501 | 199 / 234 | 211 / 325 | 14; 86 | 306; 211 | 103; 82 | 1,496; 1,615 | 328; 252 | 2; 1 | 1; 3 |
| `osprey-jumping` | 7501 | 149 / 229 | 164 / 230 | 35; 94 | 574; 550 | 232; 328 | 1,968; 2,606 | 414; 430 | 2; 2 | 1; 3 |
| `osprey-strong-tokyo` | 7503 | 198 / 230 | 212 / 305 | 14; 90 | 310; 213 | 107; 84 | 1,513; 1,425 | 319; 235 | 1; 1 | 2; 1 |
| `osprey-jumping` | 7503 | 139 / 259 | 162 / 236 | 56; 91 | 589; 574 | 230; 353 | 2,094; 2,547 | 372; 393 | 3; 1 | 2; 1 |
| `osprey` | 7510 | 196 / 671, void | 227 / 373 | 159; 92 | 582; 522 | 223; 349 | 2,496; 3,252 | 409; 429 | 35; 9 | 39; 261 |
| `osprey` | 7511 | 204 / 939, void | 198 / 290 | 12,000; 79 | 670; 597 | 229; 344 | 2,609; 2,986 | 410; 418 | 56; 3 | 89; 59 |
| `osprey` | 7512 | 163 / 219 | 192 / 284 | 19; 108 | 663; 612 | 250; 372 | 2,303; 2,875 | 417; 437 | 3; 3 | 33; 99 |
| `osprey-pool` | 7510 | 152 / 193 | 213 / 461, void | 18; 132 | 448; 407 | 239; 352 | 2,208; 2,861 | 330; 340 | 3; 60 | 39; 261 |
| `osprey-pool` | 7511 | 154 / 193 | 193 / 242 | 20; 99 | 467; 434 | 260; 398 | 2,286; 2,913 | 365; 352 | 2; 3 | 89; 59 |
| `osprey-pool` | 7512 | 155 / 223 | 199 / 315 | 46; 121 | 489; 426 | 261; 400 | 2,340; 2,891 | 371; 370 | 2; 6 | 33; 99 |
| `osprey-outages` | 7510 | 187 / 276 | 213 / 483 | 70; 142 | 693; 591 | 230; 344 | 2,605; 3,043 | 438; 364 | 3; 3 | 39; 261 |
| `osprey-outages` | 7511 | 177 / 269 | 210 / 328 | 68; 130 | 669; 674 | 226; 336 | 2,460; 3,247 | 379; 393 | 2; 3 | 89; 59 |
| `osprey-outages` | 7512 | 175 / 260 | 201 / 355 | 84; 144 | 723; 659 | 239; 363 | 2,468; 3,024 | 448; 421 | 3; 2 | 33; 99 |
| `osprey` | 7520 | 168 / 221 | 218 / 333 | 22; 113 | 627; 567 | 256; 348 | 2,331; 3,008 | 440; 432 | 2; 2 | 16; 3 |
| `osprey` | 7521 | 163 / 226 | 188 / 267 | 19; 85 | 644; 622 | 256; 383 | 2,345; 2,763 | 440; 430 | 1; 2 | 1; 2 |
| `osprey` | 7522 | 168 / 218 | 190 / 280 | 20; 91 | 637; 653 | 256; 383 | 2,347; 2,945 | 440; 422 | 2; 2 | 5; 8 |
| `kestrel` | 7520 | 142 / 178 | 166 / 235 | 24; 116 | 302; 297 | 240; 263 | 1,807; 1,947 | 240; 217 | 3; 6 | 16; 3 |
| `kestrel` | 7521 | 135 / 170 | 163 / 209 | 20; 95 | 318; 315 | 255; 273 | 1,702; 1,963 | 242; 218 | 2; 3 | 1; 2 |
| `kestrel` | 7522 | 136 / 174 | 167 / 208 | 17; 97 | 299; 313 | 244; 267 | 1,749; 2,001 | 225; 222 | 2; 4 | 5; 8 |
| `osprey-far-twins` | 7520 | 178 / 230 | 203 / 310 | 23; 81 | 642; 643 | 248; 270 | 2,416; 2,619 | 445; 432 | 2; 2 | 16; 3 |
| `osprey-far-twins` | 7521 | 175 / 226 | 194 / 275 | 13; 86 | 542; 651 | 252; 289 | 2,048; 2,588 | 448; 439 | 1; 2 | 1; 2 |
| `osprey-far-twins` | 7522 | 169 / 222 | 199 / 273 | 45; 100 | 637; 676 | 245; 279 | 2,286; 2,804 | 458; 433 | 2; 2 | 5; 8 |
| `osprey-full` | 7520 | 215 / 710 | 253 / 442 | 109; 120 | 924; 873 | 218; 283 | 2,905; 3,837 | 465; 450 | 3; 3 | 19; 21 |
| `osprey-full` | 7521 | 193 / 431 | 220 / 341 | 30; 83 | 964; 962 | 215; 290 | 2,632; 3,251 | 464; 452 | 2; 1 | 2; 2 |
| `osprey-full` | 7522 | 187 / 284 | 217 / 310 | 21; 117 | 1,104; 1,040 | 235; 315 | 2,907; 3,429 | 464; 452 | 2; 2 | 2; 1 |
| A simulator | 7520 | 269 / 361 | Not run | 51 | 763 | 256 | 2,834 | 456 | 4 | 19 |
| A simulator | 7521 | 263 / 315 | 232 / 312 | 24; 100 | 791; 708 | 259; 360 | 2,838; 3,447 | 451; 444 | 2; 2 | 2; 2 |
| A simulator | 7522 | 264 / 335 | Not run | 42 | 762 | 257 | 2,785 | 453 | 4 | 2 |
| And collateral | 7520 | 242 / 600, void | Not run | 162 | 716 | 229 | 2,650 | 450 | 89 | 19 |
| And collateral | 7521 | 213 / 547 | 211 / 289 | 137; 102 | 861; 784 | 263; 363 | 2,945; 3,684 | 458; 439 | 8; 2 | 2; 2 |
| And collateral | 7522 | 244 / 906, void | Not run | 240 | 738 | 248 | 2,793 | 461 | 38 | 2 |

Every slot sold. With `--no-load`, the 40 relays took 260 to 670 ms of CPU in 12 s, and the middle one 510 on both seeds. v0.6.1's took 390 to 750, and 640 and 650.

**Two runs broke P5's 200 ms.** In `osprey` at seed 7511, 79 of 885 header requests were refused or late, and some had no answer for 12 s. That seed then passed on another machine. With collateral at seed 7522, 26 of 882 were late. No logs were kept.

**Four of these 35 runs were void, against one of v0.6.1's 31.** The two with collateral lost about a second each to their host, so other tenants do not explain them.
The load falls behind too, which suggests that the whole machine stalls. The cause has not been found.

**Huge pages are not the cause.** Collateral was played again on a fifth VM, with the same relays, alternated with a build that does not ask for them. The rule broke in slot 1 each time.

| With collateral | Seed | p50 / p99 | Headers refused or late, of about 885 | getHeader p99 | The load was late, p99 | Waited, s |
|---|---|---|---|---|---|---|
| As released | 7520 | 253 / 848 | **55** | 309 | 52 | 71 |
| | 7521 | 236 / 626, void | Within the rule | 203 | 63 | 6 |
| | 7522 | 264 / 884 | **33** | 12,000 | 54 | 16 |
| No huge pages | 7520 | 545 / 960 | **197** | 12,000 | 365 | 114 |
| | 7521 | 273 / 670 | Within the rule | 201 | 8 | 33 |
| | 7522 | 270 / 749 | **34** | 276 | 22 | 2 |

**A simulator adds 140, 89 and 117 ms at p99,** against `osprey` on the same seed and another VM. It added 45 to v0.6.1. In `osprey-outages` at seed 7510, bids were answered in 2,073 ms at p99, against 224 and 238 on the other seeds.

| `osprey` on the calm host: ms after a bid is due, over three runs | p50 | p99 | v0.6.1's p50 | p99 |
|---|---|---|---|---|
| Granted | 0 to 1 | 27 to 31 | 0 to 1 | 48 to 54 |
| Received | 13 to 14 | 51 to 55 | 13 to 15 | 63 to 82 |
| Valid | 16 | 54 to 60 | 19 to 24 | 67 to 93 |
| Visible | 137 to 143 | 194 to 196 | 151 to 162 | 213 to 248 |
| Saved | 150 to 151 | 213 to 226 | 152 to 171 | 228 to 275 |

## The final figures on one machine

These are all the runs behind [v0.7.0's table](earlier-figures.md#v070-on-one-machine). c0213ff8 ran alternately with v0.6.1, which went first, on fresh 32-core VMs with no warm-up. The flags and v0.6.1's lab patch are those of the last section. No run is left out.

In a pair, the older build is second. "Waited" is the time for which the VM's cores waited for their host. A star marks one that covers two workloads in a row.

| Workload | Seed | p50 / p99 | v0.6.1 | getHeader p99 | MB a slot | Launches | A voter's CPU, ms | Memory, MB | The load was late, p99 | Waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `osprey` | 7700 | 182 / 271 | 215 / 320 | 63; 111 | 622; 562 | 226; 323 | 2,549; 3,193 | 405; 435 | 2; 4 | 0.8; 2.8 |
| `osprey` | 7701 | 161 / 203 | 186 / 254 | 18; 82 | 622; 596 | 244; 362 | 2,289; 2,827 | 442; 423 | 1; 2 | 0.4; 0.9 |
| `osprey` | 7702 | 165 / 215 | 195 / 259 | 23; 85 | 621; 623 | 251; 370 | 2,301; 2,877 | 432; 429 | 2; 1 | 0.7; 0.5 |
| A simulator | 7700 | 272 / 550, void | 238 / 338 | 222; 100 | 706; 714 | 229; 323 | 2,932; 3,685 | 456; 437 | 93; 3 | 15.0; 15.7* |
| A simulator | 7701 | 259 / 334 | 227 / 307 | 31; 99 | 808; 704 | 247; 343 | 2,794; 3,303 | 451; 438 | 3; 2 | 0.7; 1.3* |
| A simulator | 7702 | 272 / 343 | 233 / 302 | 26; 95 | 790; 652 | 247; 353 | 3,018; 3,602 | 453; 439 | 3; 2 | 16.8; 50.4* |
| And collateral | 7700 | 240 / 650, void | 213 / 335 | 196; 105 | 774; 744 | 237; 320 | 2,956; 3,923 | 447; 436 | 40; 3 | 15.0; 15.7* |
| And collateral | 7701 | 219 / 419 | 208 / 296 | 127; 100 | 777; 763 | 254; 349 | 2,833; 3,693 | 450; 437 | 7; 3 | 0.7; 1.3* |
| And collateral | 7702 | 226 / 550, void | 220 / 347 | 160; 100 | 810; 703 | 262; 352 | 3,064; 3,922 | 455; 437 | 23; 4 | 16.8; 50.4* |
| `osprey-full` | 7700 | 205 / 593 | 223 / 336 | 190; 83 | 1,150; 973 | 222; 308 | 3,154; 3,557 | 465; 451 | 3; 1 | 1.3; 4.0 |
| `osprey-full` | 7701 | 195 / 460 | 218 / 322 | 127; 103 | 1,143; 1,041 | 230; 321 | 2,894; 3,534 | 465; 451 | 3; 2 | 0.4; 0.9 |
| `osprey-full` | 7702 | 196 / 366 | 228 / 343 | 51; 86 | 1,137; 924 | 229; 293 | 2,938; 3,428 | 463; 452 | 3; 2 | 0.5; 1.5 |
| `osprey-outages` | 7720 | 211 / 566 | 216 / 342 | 180; 192 | 633; 655 | 226; 335 | 2,730; 3,508 | 408; 423 | 5; 3 | 79.2; 10.4 |
| `osprey-outages` | 7721 | 169 / 273 | 200 / 301 | 55; 142 | 700; 682 | 236; 352 | 2,307; 3,088 | 414; 418 | 1; 2 | 0.5; 4.8 |
| `osprey-outages` | 7722 | 177 / 271 | 205 / 315 | 70; 144 | 730; 648 | 294; 358 | 2,392; 3,000 | 441; 407 | 2; 2 | 0.9; 4.9 |
| `osprey-pool` | 7720 | 157 / 233 | 191 / 259 | 19; 98 | 465; 436 | 254; 390 | 2,220; 2,794 | 353; 355 | 2; 3 | 1.7; 1.9 |
| `osprey-pool` | 7721 | 152 / 190 | 187 / 230 | 18; 95 | 443; 468 | 243; 396 | 2,200; 2,766 | 325; 359 | 2; 2 | 0.8; 0.6 |
| `osprey-pool` | 7722 | 149 / 184 | 187 / 240 | 17; 92 | 455; 463 | 266; 442 | 2,166; 2,780 | 365; 388 | 1; 2 | 0.4; 0.5 |
| `kestrel` | 7720 | 141 / 200 | 172 / 254 | 22; 92 | 312; 313 | 250; 268 | 1,915; 2,023 | 244; 228 | 3; 4 | 15.0; 4.6* |
| `kestrel` | 7721 | 138 / 170 | 163 / 203 | 19; 88 | 305; 311 | 244; 264 | 1,733; 1,946 | 240; 213 | 2; 3 | 2.6; 0.8* |
| `kestrel` | 7722 | 137 / 173 | 164 / 200 | 19; 95 | 299; 316 | 241; 272 | 1,871; 1,891 | 240; 223 | 2; 2 | 11.6; 0.9* |
| `osprey-far-twins` | 7720 | 178 / 232 | 205 / 287 | 22; 78 | 624; 603 | 241; 244 | 2,397; 2,627 | 442; 433 | 2; 3 | 15.0; 4.6* |
| `osprey-far-twins` | 7721 | 171 / 224 | 198 / 275 | 25; 102 | 620; 677 | 230; 262 | 2,219; 2,721 | 444; 439 | 2; 2 | 2.6; 0.8* |
| `osprey-far-twins` | 7722 | 175 / 237 | 203 / 279 | 25; 92 | 628; 620 | 240; 258 | 2,402; 2,521 | 428; 426 | 3; 2 | 11.6; 0.9* |
| `mixed` | 7730 | 149 / 233 | 176 / 260 | 24; 103 | 229; 197 | 194; 192 | 1,936; 2,328 | 193; 173 | 2; 3 | 115.8; 192.7 |
| `mixed` | 7731 | 166 / 668 | 174 / 531 | 17; 82 | 457; 535 | 223; 331 | 2,397; 3,033 | 330; 322 | 2; 4 | 22.7; 59.3 |
| `mixed` | 7732 | 131 / 280 | 144 / 236 | 22; 88 | 397; 391 | 234; 399 | 2,110; 2,571 | 237; 207 | 2; 2 | 15.4; 31.0 |
| `osprey-jumping` | 7730 | 175 / 605 | 177 / 336 | 207; 109 | 574; 485 | 222; 334 | 2,711; 2,866 | 408; 401 | 17; 4 | 106.8; 109.6 |
| `osprey-jumping` | 7731 | 152 / 414 | 175 / 291 | 152; 108 | 599; 535 | 224; 327 | 2,451; 2,887 | 386; 396 | 6; 3 | 49.3; 71.7 |
| `osprey-jumping` | 7732 | 149 / 265 | 169 / 250 | 38; 82 | 590; 544 | 241; 337 | 2,355; 2,833 | 388; 400 | 6; 2 | 33.2; 20.3 |

No run had a violation, and every slot sold. The host was starved in `osprey-outages` at seed 7720, and in nearly all runs of `mixed` and `osprey-jumping`. None of those was repeated. v0.6.1 waited longer in five of the last six pairs, so starvation does not excuse the difference. One header was refused, with a simulator at seed 7700.
The kernel's count of stolen time splits the starred waits. On seeds 7700 to 7702 it was 13, 0 and 14 s with a simulator, and 1, 0 and 2 s with collateral. For v0.6.1 it was 7, 0 and 8, and 8, 0 and 41. **So both void runs with collateral had a calm host.**

[Sharing the queue](shared-queues.md) did not cure collateral or `osprey-full`. Collateral no longer broke P5's 200 ms, but three runs cannot show that it never will. The version that was timed there shared the queue always, and had better figures on other seeds and machines. The two were not alternated.

### Against the first build

`kestrel` ran on a VM of its own, whose host was starved at first. Each build ran under its own devnet.

| Seed | p50 / p99 | b7f3b4f | getHeader p99 | MB a slot | Launches | A voter's CPU, ms | Memory, MB | The load was late, p99 | Waited, s |
|---|---|---|---|---|---|---|---|---|---|
| 7710 | 164 / 228 | 230 / 2,537 | 72; 12,000 | 302; 1,398 | 231; 208 | 1,962; 2,201 | 236; 228 | 9; 172 | 58.4; 255.6 |
| 7711 | 138 / 209 | 185 / 264 | 21; 27 | 321; 188 | 238; 230 | 1,879; 1,569 | 241; 201 | 3; 5 | 4.6; 54.0 |
| 7712 | 136 / 171 | 178 / 286 | 18; 19 | 304; 203 | 250; 234 | 1,784; 1,537 | 234; 187 | 3; 2 | 2.9; 8.0 |

b7f3b4f's first run had 7 violations: six late deliveries, and late headers. The others had none. Only the last pair is fair, and there a bid is 42 ms sooner at the median and 115 at p99. That costs half as many bytes again between regions, and 16% more of a voter's CPU.

### From the limit to what was measured

One run of c0213ff8 played three slots of `osprey` with debug logs, on seed 7703 and the VM that had just played `kestrel`. It waited 7.5 s for its host and had no violation. The logs show the whole path of all 1,108 best bids.
It took 172 / 229 / 269 at p50 / p90 / p99, where the limit is 91 / 112 / 149. That is like the slowest of the three runs of `osprey` above. The other two had a p99 that was 54 and 66 ms less.

| Stage, ms | Typical | Slowest 1% | What it is |
|---|---|---|---|
| Until the carrier is due | 14 | 36 | Most best bids are never launched, and wait for a better one. There were 35 launches a second, of which 29 led |
| Until its grant | 7 | 17 | The rest of the gap between launches |
| Made, coded and uploaded | 19 | 46 | The builder's work and the entry relay's, on shared cores |
| Validation | 4 | 13 | |
| Copies, less the link | 15 | 21 | Sending, forwarding and reading. A launch is synced about 18 times |
| The holder's check and sync | 6 | 16 | All voters share one disk, which was busy 47% of the time |
| Receipts, the date's margin, timers and the probe | 21 | 17 | The logs do not split this |
| **All but the links** | **86** | **166** | |
| Links | 85 | 109 | |
| **The whole** | **172** | **275** | Rounded by itself |
| The limit, at p50 and p99 | 91 | 149 | |
| **Above the limit** | **81** | **126** | |

**At the median, 21 ms is pacing, 44 is one launch's work, and 21 comes after the sync.** The limit allows 6 for all of that, beyond these links.

**In the tail, 53 is pacing, 96 is work, and 17 comes after the sync.** Those bids' links are 40 ms shorter than the limit's p99, since 98% of the slowest tenth were carried from us-east, the best-placed region.
So the tail is not distance. The work takes twice as long there, and pacing widens the gap when launches are late. In the bursts the cores were 70% busy, and some thread waited for one 54% of the time.
No relay stands out: half showed the slowest bids at 248, nine in ten at 269, and the last at 275.

### What stops each target

The first three rows follow from that run. The others are read from the runs' reports, and were not traced.

| Target | Measured | What stops it |
|---|---|---|
| `osprey`, p50 150 | 161 to 182 | No one stage. The largest beyond the links are 21, 19, 15 and 14 |
| p99 200 | 203 to 271 | Moments in the burst when a launch's work doubles on shared cores. [Separate machines](last-machines.md) did not do better |
| 300 MB between regions | 622 | A slot has about 240 launches, and each sends 2.6 MB. Only fewer launches or fewer regions would halve that, at a cost in time or in tolerance of faults |
| A voter's CPU, 1.4 s | 2.3 to 2.5 | There are a third fewer launches than in v0.6.1, but only a fifth less CPU |
| getHeader, 25 | 18, 23, 63 | The miss is the run whose bids were slow too. A dated request waits for bids that are stored late |
| `osprey-far-twins`, 220 | 224 to 237 | The same as `osprey`, with about 10 ms more at the median for the builder's links |
| `osprey-pool`, 175 and 150 MB | 184 to 233, and 443 to 465 MB | A pool saves 3 ms of the median upload and a quarter of the bytes. There are as many launches as in `osprey` |
| `osprey-outages`, 240 | 271, 273, and 566 when starved | `osprey`'s own miss, and about 60 ms more in the tail when a region is lost |
| `kestrel`, 170 | 170 to 200 | The links take 151. Two runs are within 3 ms of the target, and the third's slowest grants were 9 ms later |
| `mixed`, 220 | 233 to 668, on a busy host | The worst run's tail is validation, which ended after 508 ms at p99 where the upload had after 196 |
| `osprey-jumping`, no slower than v0.6.1 | 265 to 605 against 250 to 336, on a busy host | Every step's tail is later, from the grant on |
| A simulator adds 45 | 128, 131, and 279 when void | Bids are valid after about 115 ms and visible after 230, where v0.6.1's are visible after 200. The limit itself rises by 32 |
| Collateral adds 10 | 216, and 335 and 379 when void | The median bid is visible after 155 ms, close to `osprey`'s 140, so the loss is the tail. [Pledges cost more CPU](shared-queues.md#why-collateral-still-adds-more-than-10-ms), but v0.6.1 uses more still and has no such tail |
| `osprey-full`, 260 | 366 to 593 | Grants, uploads and validation have tails within 25 ms of v0.6.1's, so most of the loss seems to come after them. Also 10 to 23% more bytes cross between regions |
