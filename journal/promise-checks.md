# Checking the promises from outside

The promises were listed from the brief and the docs by a reader who had not written the code, and judged from what clients
sent and got back. The first such check found [a real fault](payload-path.md) and five loopholes in the checker. These came after the fixes.

## On one machine

22 runs with fresh seeds, at 2fa33dc, 6393cc2 and 11a3b30: 1,013 slots, 599 of them with random faults. There was no violation.
30,785 bids were read back, and 2,871 payloads judged, of which the slowest took 705 ms.

Killing a process does not test a sync. So the relays' data was put on a file system of its own, which was shut down without
flushing in ten bursts. A control file lost its unsynced bytes each time, and all 1,869 acknowledged bids read back.

## On 40 separate machines

The full burst at 11a3b30, with 30% reorgs and one proposer using the v2 endpoint in every region. Both runs had a power loss
at every relay at once, twice, and a partition of two regions, pauses, wiped disks and clocks 500 ms out.

| Cases judged | Seed 14756406, 13 slots | Seed 15130686, 10 slots |
|---|---|---|
| Bids read back | 568 | 539 |
| Fresh headers | 2,998 | 3,067 |
| Payloads, and the slowest | 24, 450 ms | 19, 519 ms |
| Violations | 0 | **1** |

The violation is of "a healthy network takes each auction's best timely bid". That bid's connection was reset 7.4 ms before the
recorded start of the fault that killed its relay. The likely cause is that the two machines' clocks differed by more than the
declared 2 ms, since a power loss had just restarted their time service. That was not measured, and the run was not repeated.

In the first run a fault in the restart script left 13 relays down between the power losses. No machine was destroyed and replaced.

## After the roll call and the stricter denials

33 runs on one shared 32-core machine, 1,674 slots judged. 826 of the slots had random faults on 15 relays. `tollgate check` found no violation.
Two runs were cut short, one was void, and a second checker found one breach of P3 as it is worded. The `burst-*` files are in
`experiments/scenarios`: 40 relays under the full burst. Each cell has a seed and the slowest payload in ms.

| Scenario, slots | 6c20b6e | cf6482b | d865e20 | dab8a52 |
|---|---|---|---|---|
| `faults`, 150 (120 at dab8a52) | 7371660, 610, **cut short**; 4100960, 703 | 8682270, 585; 12096906, 680 | 7371660, 582 | 906396026, 699, **P3**; 862048148, 703 |
| `disks`, 50 | 7215851, 562 | | | 980539108, 565 |
| `hostile`, 40 | 13860751, 566 | | | 586110018, 560 |
| `reorgs`, 16 | 11962163, 561 | | | 191264830, 559 |
| `bare-quorum`, 10 | 356025, 690 | | 1458683, 589 | 813959255, 593 |
| `burst-crashes`, 18 | | 10005202, 709 | Worst case: 9675548, 610 | 160166759, 705 |
| `burst-partitions`, 17 | | 4360927, 705 | Worst case: 275942, 708 | 571339906, 706 |
| `burst-disks-clocks`, 20 | | 12793508, 607 | | 374417302, 585 |
| `burst-hostile`, 22 | | 16649929, 602 | | 107118106, 580 |
| A wipe onto a failing disk, 6 | | 9205707, **cut short** | 392588, 558 | |

The other five runs measured agreement, below. A proposer that first asked a relay that was cut off had its payload in 783 ms at worst.
Twice every relay was killed between a header and its block, which was then not delivered. P4's conditions leave that out.

| Promise | Cases judged |
|---|---|
| P1 | 59,399 bids read back, 63,962 acknowledgements, 925,465 answers of `outbid`, 1,460 invalid bids |
| P2 | 238,123 headers, and 1,597 requests to a relay that was cut off |
| P3 | 254,802 headers, and 9,677 requests on an abandoned parent |
| P4 | 5,171 deliveries, the slowest in 709 ms |
| P5 | 1,608 settled rounds, 246,258 timed requests, 1,398 restarts. No run set a closing time |
| P6 | 1,565 slots, and 7,435 payloads revealed |

- **A restarted relay ignores its own feed's reorg.** In slots 86 and 113 of seed 906396026, four answers had a header on a parent that
  the relay's own beacon node had abandoned 120 ms earlier. Each relay had restarted over a second before, but after the auction opened.
  A feed abandons only the auctions that it announced (`viewOf` in `beacon/feed.go`), so such a relay waits for its peers. The bound
  of 400 ms after a quorum held. `tollgate check` passed the run. Fixed by 961382b and 121df83: see [below](#the-restarted-relays-reorg).
- **A relay that started on a failing disk exited**, which ended seed 7371660 in slot 127 before its 3,253 saved bids were read back.
  Since 1ccd3f3 it waits. Random faults depend on timing, so the seed did not draw that pair again, and a scripted pair tested the fix.
- **The load gave up on five bids** in seed 356025, when all six of its tries went to dead relays. a5dff5d mended that.

### Agreement with one date

`tollgate check` has no rule for this, and its figure leaves out relays that have just been struck or restarted. These rounds count every
relay that answered, when nothing had failed or come back for a second and no link was cut or degraded.

| Network | Seeds | Rounds with two winners or more |
|---|---|---|
| 5 relays, no loss | 5535148 | 0 of 2,400 |
| 5 relays, 0.5% loss | 10973400 | 18 of 2,400 |
| 40 relays, full burst, no loss | 11590929, 1795038 | 0 of 320 |
| The same on 10 cores, void as the load fell behind | 633468 | **16 of 160** |
| 40 relays, full burst, 0.5% loss | The `burst-*` runs | 3 of 441 |

So light loss and a want of CPU each split rounds. P5 named only the first, and since 6f4a005 names both. The link shaper shared those
10 cores and was 15 ms late at p99, so the run does not tell slow relays from slow links.

### What the checker does not judge

Agreement in the burst; that a disk was synced; that nothing is released before its slot or for a late block; a false `unknown_bid`
for a signed block, other than as a missed delivery; retention and repair, other than by reading back; registrations; the data API; and roster changes.

## At 121df83, on 40 machines and on one

12 runs with fresh seeds, 484 slots. Neither `tollgate check` nor the second checker found a violation. No run was void, cut short or repeated.

The two runs on separate machines had the full burst, 0.5% loss, a reorg rate of 0.5, and three in ten reorgs undone. Each region's beacon
node and clients ran on machines that no fault struck. Their clocks were 37 ms apart, so they were stepped together before each run.
The declared uncertainty was 15 ms, fixed beforehand, and the spread logged during the runs was at most 9 ms. Fault records were widened by 150 ms at
each end. The relays' own clocks were left as they were, up to 73 ms apart.

| Faults | Seed 2629353073, 22 slots | Seed 1285681367, 29 slots |
|---|---|---|
| Power loss at every relay at once | 2 | 2, in the burst |
| Power loss at one relay | 3 | 6 |
| A voter's machine destroyed and replaced | 1 | 1 |
| Pauses | Every relay for 2 s, and two for 2 and 5 s | Every relay for 0.7 s, and two for 12 s |
| Two regions cut off | Once both ways, and once in each direction | The same |
| Wrong clocks | 6 relays, 0.5 to 30 s out | A whole region 2 s ahead, and 3 relays 0.7 to 13 s out |
| Slots with a reorg | 13 | 16 |
| The signed block is sent | After the burst | At once |

| | Cases judged | Seed 2629353073 | Seed 1285681367 | One machine, 10 runs |
|---|---|---|---|---|
| P1 | Bids read back, which is all that were saved | 4,843 | 6,039 | 17,190 |
| | Answers of `outbid` | 97,462 | 89,629 | 248,063 |
| P2 | Fresh headers | 8,297 | 10,671 | 50,682 |
| | Requests to a relay that was cut off | 600 | 704 | 439 |
| P3 | Headers | 9,170 | 12,411 | 56,089 |
| | Requests on an abandoned parent | 1,235 | 1,670 | 3,198 |
| P4 | Deliveries, and the slowest | 79, 850 ms | 129, 747 ms | 1,314, 707 ms |
| P5 | Settled rounds | 12 | 16 | 409 |
| | Timed requests | 8,119 | 11,604 | 51,701 |
| | Restarts | 44 | 87 | 478 |
| P6 | Slots, and payloads revealed | 16, 297 | 26, 406 | 390, 2,029 |

| On one machine | Slots | Seed |
|---|---|---|
| `faults` | 120 each | 433684505, 851054515 |
| `disks`, `hostile`, `reorgs`, `bare-quorum` | 50, 40, 16, 10 | 486159303, 516420804, 1197575, 287388416 |
| `burst-crashes`, `burst-partitions` | 18, 17 | 391841801, 256128838 |
| `burst-disks-clocks`, `burst-hostile` | 20, 22 | 518757606, 110191828 |

What the promises excuse, on separate machines:

- Three signed blocks met a power loss at every relay, and their proposers got no payload. One had been published, and two never were.
  Each of the four such losses also cost the next auction.
- With every relay paused for 2 s, a payload took **1,891 ms**. Three proposers whose region was cut off got no header.
- 7 of 187 rounds with one date had two winners or more, each within a second of a power loss, a pause or its end.

**The load's top-bid watcher is deaf for about 30 s after a relay loses power.** It only reads and sends no ping, so presumably
only TCP's keep-alive finds the dead connection. The relay answers requests meanwhile. That spoils bid-to-everywhere in such runs
(p99 of 17 and 21 s), and leaves those frames unjudged. A builder that reads the stream in the same way would be as deaf.

### The restarted relay's reorg

The breach of P3 in the previous section did not recur. The case is a relay that restarted after an auction opened, asked 100 to 400 ms
after its own feed's reorg. At dab8a52, 4 of 19 such requests in the `faults` runs got a header. Here none of 90 did: 10 were refused as abandoned, and
80 as `unavailable` after every relay had restarted. Ten is few, but the fix's end-to-end test also fails when its call to `Watch` is removed.

- No false `abandoned_parent` was found by reading the fix. Each of the 4,013 on separate machines followed a reorg of that parent.
  After a reorg back, the last came 120 ms after the relay's own feed had revived it.
- 961382b heeded the reorg only once the node had sent payload attributes. The scripted chain and the simulator send both at once, so neither
  could show that. 121df83 mends it for a feed that has announced nothing yet.
- **A narrower gap remains.** A feed that has announced slot 9 but not yet 10 counts as stuck, even as it reports a reorg of the head of slot 9.
  An auction for slot 10 that came from peers is then served until that node's next attributes, or a quorum's word. The unit test's case
  "stuck in an earlier slot" is this one. No run showed it.

### The simulator's excuses

Both changes that answered the review of 7488d63 are sound, and 5,000 fresh roster-change seeds (every tenth from 722509009, at 608498a) passed with no exception used.

- 6f4a005 excuses a follower only if it has served since it started and its region's last voter stopped within 400 ms. That is as strict as P2 allows.
- 151bbb1 demands progress of a rival roster that outlives the other. Seed 50167719 is now excused only for `one-roster`.
- Two older excuses are wider than the docs. A revival excuses P2 and P6 until the run ends, not only while the old roster runs. And it is granted
  if no voter that remembers is in reach in the first 500 ms, although a roll call that has no quorum by then goes on and may hear one.
- P5's "short of CPU" has no threshold, so no check can tell when it applies.

## After the last fix

efbdecb closed that gap: a feed is current once its head is in the slot before the auction. The same ten runs on one machine were then repeated
with fresh seeds and both checkers: 433 slots, 200 of them with random faults. There was no violation, the slowest payload took 705 ms, and none of the
434 rounds inside P5's conditions split. The two `faults` runs had seeds 36118154 and 433926395. The runs on separate machines were not repeated.
The only later change to the relay, c7575a0, stops it signing headers ahead where `GOMAXPROCS` is set.

## Late blocks, outages and collateral, after 86bbd86d

A model that wrote none of the code ran three to six real relays on four cores, with its own clients, beacon nodes and judge. Runs were in Gloas and Fulu,
with small blocks and ones of 1,000 transactions. The judge's main rules were seen to fire on a falsified record. Rates were far below the peak, and no clock was wrong.

| Found | At | Fixed by |
|---|---|---|
| **P3.** Every relay was paused while its node hung up and saw a reorg. On waking, relays served the abandoned parent, up to a second after the reorg, in about one try of four | 86bbd86d | 85ab1483 |
| A false `abandoned_parent` with no restart: every node was down while the chain came back to that parent | 86bbd86d | 0b9bbf3d |
| A false `unknown_parent` at a relay that was cut off, though its own node had come back to that parent | 86bbd86d | 85ab1483 |
| K20, on running relays: the envelope took 1.9 s, as it waited for the new roster's quorum | 86bbd86d | a22a371e |
| A Fulu block that was bid at two values, and passed at the signed one, was listed as sold for the higher | e2298b46 | a1749419 |
| A restored voter showed no pending repair before it voted. Wiping the next voter on that word lost a signed slot | edb82c67 | fdfd2c92 |

Random faults had not shown the first, since they never paused a relay and closed its node's stream together. After 85ab1483, 60 scripted outages gave no wrong answer.

Delivery had not been tried at a relay that was just wiped, or near the cut-off. These are from 86bbd86d, with 12 s slots and five regions 40 to 180 ms apart.

| The signed block | Gloas envelope, ms | Fulu payload, ms |
|---|---|---|
| Comes at 2.4 s, just after the relay that served it and one more have failed | 86 to 108 | |
| The same at 2.9 s. In Gloas the time counts from the votes at 3 s | 121, 140 | 498 to 506 |
| Goes to the relay that served it, once that is ready on an empty disk | 285 | 548 |
| Goes there at 2.9 s, and a second relay was wiped too | 68 | 523 |

Not fixed:

- If a proposer's two blocks split the vote, neither is released, and both builders' collateral stays on hold until a verdict comes.
- With five relays on one core, one envelope of 13 took just over 1 s amid link faults, and 1 of 100 reads, sent 20 at a time, got 503. That was at e2298b46, beside another run.
  Alone, and after more work on overload, the same load passed at b18294dc and 0722bebf.

An earlier check had failed on one unsold slot, with a reorg and two stuttering relays. Its record shows only true answers. The cores were full,
the one timely bid on the new parent took 1.3 s to store, and the proposer had by then stopped asking. The rule that failed is unchanged.

Nine runs of random faults and upgrades then passed at a836cd49 and 8aaba1cd. Ten scripted ones passed at d69bc73b, d3e4b652 and 5fee7696.
