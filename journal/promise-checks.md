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
