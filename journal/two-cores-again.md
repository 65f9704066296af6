# The README's commands on two cores, after v0.7.0

## The problem

On two quiet cores `tollgate devnet` broke P5's 200 ms in three runs of six, where v0.6.1 passed all six. Its page turned amber after 40 s.
At 2175d33c, `e2e` took 28 minutes on two cores of a 32-core VM whose other cores were busy. Five tests failed.

| Test | Seed | What failed |
|---|---|---|
| `TestARunCrossesFromGloasToIzarUnderFaults` | 8912937 | 5 of 114 headers took over 200 ms |
| `TestRealBlocksAreSoldAndPaidForAmidFaultsAndInvalidBids` | 7 | 11 of 125 |
| `TestAProposerThatCountsOnlyStakeGetsItsEnvelopes` | 86551034 | 5 of 180 |
| `TestTheScenarioExpelSellsEverySlot` | 533899596 | 5 of 244 |
| `TestRelaysThatWereDownLearnWhereTheTipWent` | | Its five relays took 2.4 s to restart, as two other tests' networks started |

The first four have one cause. A burst of staked bids fills both cores for half a second. Bids are then stored after their dates, and requests for those dates wait.
So the result follows the machine's speed. The same build passed 12 runs of 12 on a quiet VM, where a voter took 480 to 570 ms of CPU a slot. It failed all five where a busy host made that 715 to 805.

## Where a burst's CPU goes

These are `perf` samples of `first-look` on two cores, in ms for the second around each burst, over nine slots.

| Part | At 2175d33c |
|---|---|
| All five relays | 1,184 |
| Control messages and ticks | 370 |
| BLS | 190 |
| Storing | 110 |
| Go's monitor threads | 62 |
| Page faults | 39, and about 100 in each of the first three slots |
| The devnet's own process | 348 |
| Its shaper | 141 |
| Its mock simulators | 22, and their HTTP |

The rest is flat, and no item in it has 3%.

## Scheduling

Each option had 12 runs of five slots, on pairs of cores of a quiet 32-core AMD EPYC VM, all options at once. The figures are means, in ms.

| Option | Links late, p99 | Load late, p99 | Bid saved, p90 | getHeader, p99 | A voter's CPU a slot |
|---|---|---|---|---|---|
| As it was | 10 | 11 | 256 | 94 | 525 |
| Relays at a lower priority | 4 | 6 | 266 | 101 | 526 |
| 2 ms of timer slack, in place of 0.4 | 9 | 11 | 260 | 92 | 486 |
| **Both** | 5 | 5 | 258 | 90 | 493 |
| Lower priority, and slices of 0.3 ms | 5 | 6 | 285 | 126 | 541 |
| Lower priority, and `SCHED_BATCH` | 5 | 6 | 262 | 94 | 512 |
| Lower priority, and 96 MiB touched at the start | 4 | 5 | 261 | 106 | 521 |
| That, and `GOGC=200` | 4 | 5 | 258 | 97 | 521 |

The row in bold was kept, for over two relays to a core. Late timers can only slow relays, so no figure is flattered. With fewer relays nothing changes.

## First touches of memory

A VM whose host takes free memory back pays 3 to 20 ms for the first touch of each huge page. The heap grows through the first bursts, so they paid that, sometimes with a lock held.
On a VM that keeps its memory, touching the heap ahead gained nothing, as the table shows.

| Option | Result |
|---|---|
| `GOGC=400` | No less CPU in three pairs of runs, and 100 MB more memory |
| Touch a fixed amount at the start | Not kept. It lengthens a cold start, and a thousand relays would hold memory that they never use |
| Touch the next 16 MiB as each auction opens | **A mistake.** The first auction opens as a relay starts, so slot 1 gained nothing. Later, five relays together filled both cores for 0.6 s, just after a burst |
| Touch them a page at a time between bursts, with a twentieth of a core | Kept. Page faults in nine bursts fell from 355 ms to 20. A relay holds about 30 MB more |

## Work that was done twice

| Change | Measured |
|---|---|
| A relay remembers valid signatures of traces, bids and blocks | With the rest, BLS's leading function fell from 442 to 333 ms in nine bursts |
| It remembers whether a header commits stake | That had been 129 ms in nine bursts |
| It no longer parses its file of sales as an older release's | That had been 14 ms of each start |
| The mock simulator skips proofs, as it did blobs | Its handler fell from 197 to 114 ms in nine bursts |
| The load checks a header's signature once, however many relays served it | Those checks had been 770 ms in nine slots, just after each burst |
| The lab's engine skips both | Their JSON had been a fifth of the lab's CPU in a burst of real blocks. Settled rounds came in time in three slots of four, where they had in none to two |
| The shaper never reads its alarm, and an interface's queue is a list | The shaper fell from 1,272 to 1,156 ms in nine bursts, in single runs |
| `e2e` starts one network in 1.5 s for each two cores | Not timed by itself |

## The amber page

The warning was true. `first-look` had 10 ETH of stake and spent 0.044 a slot, which lasts 200 slots, and relays give 300 slots' notice. It now has 100 ETH, and the same traffic.

## The lab in `osprey`

The lab took 38% of the CPU of a run of two slots. Two fifths of that is signing bids ahead, which stays out of bursts. In the bursts it took 22%, and the shaper over half of that.
Two thirds of the shaper is the kernel's own sending and receiving on loopback. **No gain in the headline was shown.**

| Option | Why it was not built |
|---|---|
| Read far packets every few ms, by the kernel's timestamps | They would join the sender's queue out of order, which changes link times. Without that queue it would save about 3% of two cores |
| Put due times on a grid of 1 ms, within the jitter | Link times would keep their distribution, but relays would wake less often than on a real network |
| A few threads with their own `epoll` | Go's scheduler is up to 17% of the lab over a run, but 7% in a burst |

## The result

The default command ran on 16 pairs of cores of a quiet 32-core AMD EPYC VM at once, with random seeds. The two builds alternated, three times each. The later one has that day's other changes too.

| Build | Passed | getHeader p99, median and worst, ms | The load's worst p99 lateness, ms | A voter's CPU a slot, ms |
|---|---|---|---|---|
| 2175d33c | 47 of 48. The other was void | 110, 226 | 25 | 595, 583, 542 |
| 88771354 | 48 of 48 | 84, 199 | 6 | 533, 485, 492 |

So that VM seldom shows the failure. On the VM that did, 370ca5ce passed ten runs of ten, with a getHeader p99 of 34 to 56 ms. Its other cores were calmer by then, and the earlier build was not run beside it.
In one run whose status was polled throughout, two relays showed no problem.

Just before the engine's change, all of `e2e` ran on two pairs of cores, and only the test of real blocks failed. It had no settled round in time. It passed each run after that change.
At 370ca5ce all the tests with load or blobs passed on two cores.

## What is left

- A burst still fills most of two cores, and a relay's CPU fell by only an eighth. A host that slows them by half would probably still break the 200 ms.
- A settled round comes in time only if a slot's last bid is answered within about 300 ms. A short staked run on slow cores can have none, and its test then fails for want of evidence.
- The README's whole test command was not run on two cores.
