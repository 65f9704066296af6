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
  of 400 ms after a quorum held. `tollgate check` passed the run.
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
