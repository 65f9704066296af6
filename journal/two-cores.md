# The README's tests on two cores

The aim was 15 minutes for the whole test command on two cores, and 3 for `-short`. These times are from 9bd3c77, on two cores of a 32-core VM whose other cores were full. Libraries were compiled already.

| Command | Time | Result |
|---|---|---|
| `tollgate devnet` | 67 s | Sold 9 of 9 |
| `go test -short -count=1 ./...`, which then left out only `e2e` | 643 s, of which about 200 were shared with other work | Passed |
| `go test ./e2e` | 1,505 s | `TestFaults` failed |

## Where the time goes

In `e2e`, 26 tests have load or blobs and run alone, for 781 s. The other 122 run three at a time, and wait for slots of real time. The cores were 30 to 75% busy.
The simulator's tests take 297 s, and nearly 10 minutes of CPU. In a profile of four of them, 77% of that was the protocol's own steps and snapshots, and the collector had 4%.

| Option | Gain | Outcome |
|---|---|---|
| Fewer seeds, slots or cases | Any | Not done, since the tests would be weaker |
| Two loaded networks at once | Up to 6 minutes, by estimate | Not tried. One already fills both cores in a burst |
| Let four tests' cases run beside other tests | Under a minute, by estimate | Not tried |
| Leave the simulator out of `-short` | 297 s of `-short` | Done |
| Give the wire's test its edited samples through the parser. An overlay had every dependency checked again | 24 s became 3 | Done |

With those, `-short` takes 198 s at e5dec9a, once everything is compiled. The whole command's parts add up to about 35 minutes. Both aims are missed.

## `TestFaults` failed on those cores

It kills all 15 relays at once, and each must serve again within 3 s. The scenario broke that or other rules of service in nine runs of ten, and the tenth had no settled round to judge. Four of the ten were being profiled or had other settings.
In the four failures whose rules were read, all were refusals or delays. The fifth release, 694644c, failed in the same way on the first failing seed, 790177923.

The relays have all started 1.3 s after the restart. Both cores then stay full for 3.5 s or more, with no wait for the disk.
The profile is flat: 22% is system calls, 6% the protocol's steps, and about a quarter the calls by which tables and repair catch up.

| Guess | Finding |
|---|---|
| The binary now links the EVM, and starts slowly | No. `tollgate version` takes 34 ms, against 31 |
| Opening six databases waits for the disk | No. The cores were never idle |
| Too many threads | No. The scenario gives each relay one. With two, 100 to 154 headers were refused in place of 2 to 8, on three seeds |
| The collector | `GOGC=400` still failed |

## The cause, and the fix

The profile hid it, and a count of messages showed it. Idle, the 15 relays send 2,100 messages of gossip a second. In the three seconds after a cold start they sent 13,000 messages for calls, and 14,000 more by detours, each with parity.
Most were repeats to peers that were only slow, or look-ups that had failed and been made again at once. With under 1.5 cores the same scenario sent 620,000 packets in place of 360,000, and sold three or four slots of ten.

| Change | What it gave, in single runs |
|---|---|
| Packets inside a region skip the shaper unless a fault can split one. Its alarm is read with a raw system call, and metrics in their binary form | The devnet's own CPU fell from 17.7 to 12.8 s, with the next row's help |
| A peer that has answered no later request gets one repeat each 250 ms. Failed look-ups pause, and only the newest slot's are raced | The cores were full for 2.3 s after the restart, in place of 3.6. Messages by detours fell to a quarter |
| Gossip allows for late timers, and [then for long round trips](bugs/s10-collapse.md) | With two networks on three cores, 37 and 57 headers were refused just after the restart, in place of 66 and 67 |
| A relay lists its slots' records, and does not try 1,024 names | 7% of a start's CPU |
| 1.6 ms of timer slack in place of 0.4 | Nothing, in two pairs of runs. Not kept |
| A slower beat for pushed words | Nothing, since a burst is over before timers show it. Not kept |

The KZG set-up plays no part, as this scenario never loads it. The test and its scenario are unchanged.

The whole test command then took 38 minutes on two cores, at e2298b46. Only `TestFaults` failed, on seed 258434502, with two winners for one date just after the cold start.
The load had begun that request 108 ms after its date, and a date binds only if it arrives within 150. In seven more runs the load took up to 150 ms more to connect and write, which the checker did not know.
That run did not record its writes, so this cause is inferred. The checker then went by when a request was written, until [the relay was fixed](bugs/x2-late-requests.md).

One run in about 25, such as seed 90506050, broke no rule but had no settled round to judge. Each slot's last bid was answered after 590 ms, so the round came after the last header.
The checker then judges the quiet rounds by the same rule, which gave that run one, so its P5 now counts as tested. A run can still have none.

At 1cd18937 ten runs of ten passed on two cores, among them the three seeds that had failed. The margin is under a quarter of the CPU. With two networks on three cores, about half of the runs kept every promise. The others mostly had over 1% of headers take over 200 ms.
An idle network still takes 0.8 of a core, at about 250 µs a message, and no one function has a tenth of that.

## It still fails on a full host

At be43e82a, on two cores of a 32-core VM whose load average was about 50, `TestFaults` failed three runs of six. The two failures that were read had 8 of 421 and 7 of 408 headers refused or slow, with the load itself 49 to 91 ms late.
Their seeds, 67380189 and 200167655, were then played beside 7b5169f8. Both builds failed both, the earlier one by more. No fix was tried.

## Four more causes

At 7f0bca1f, on two cores of a host whose load average was 35 to 90, `TestFaults` was the only end-to-end test to fail (seed 723287645). Seed 677016115 failed twice of twice.
The idle network took half of both cores there, and a burst all of them.

| Cause | Evidence | Change |
|---|---|---|
| The devnet's process carries every link, and had no more of the cores than one relay | Links were over 50 ms late at p99, and the load 54 ms | With over three relays to a core, they run at a priority 7 steps lower. Links are then 5 to 9 ms late, and the load 4 to 7 |
| Pushed words | A burst had about 3,300 messages in half a second, and 2,500 without them | None are pushed [while the network is short of CPU](bugs/s10-collapse.md#regions-take-turns) |
| After the cold start each relay raced its look-ups of proposers, for past slots too, before it could reach anybody | About 1,700 calls in 3 s. Meanwhile links passed for cut, and searches for detours doubled gossip | Only the newest slot's first look-up goes while gossip is over a second old: `TestARelayThatIsOutOfTouchMakesNoSpareLookUps` |
| A settled round needs the last bid answered by 600 ms into a slot, and bids are sent until 400 | Three runs of six had no such slot, or just one | `TestFaults` plays an eleventh slot, whose bidding ends 300 ms before it starts |

The first ten slots are unchanged. The test judges them again without the eleventh's requests, so that those cannot dilute the 1% that may be slow.

`SCHED_BATCH` for the relays gained nothing in one run. The lower priority alone, and with no pushes, still failed: 11 and 7 of about 405 headers were slow, where 5 may be.

**What is left.** With all four changes, four of eight runs passed, at load averages of 35 or more. The other four had 8, 8, 9 and 26 of about 470 headers refused or slow. Each had a settled round, and every restarted relay served in time.
The same work took from 50 to 62 s of user CPU as the host's speed varied. A burst takes over four fifths of both cores there, and its profile is flat.

## Two failures under the race detector

Both ran beside the largest block's test, which now runs alone. Neither was repeated, so the cause rests on the times in that run's log.

| Test | When it failed | What the largest block's test was doing |
|---|---|---|
| `TestRosterChangesUnderLoadMissNoSlot` | In slots 21 and 22, after 20 good ones | Its mock nodes began on that block's 72 blobs in those seconds, each blob on a goroutine of its own, and took 16 s |
| `TestBadBidsNeverEnterOrSuppress` | Its 14 requests outlasted the slot | Building and sending 20 MB bids in the same process, which timed out too |

`TestTroubleThatStopsNoRelayIsStillNamed` later failed once under it too. Its relay was stale as slot 3's only bid came, and status truly gave that as the reason, where the test expected another.
That eight such relays were short of CPU just after their start is inferred. The test now bids until the expected reason is named, and asserts the same.

## The latest count

At 27ace175 `TestFaults` passed nine runs of ten on two cores, while the machine's other cores were full.

## Five runs of the whole command

The aim was then five passes of five within 20 minutes, on two cores of a busy machine. **Both parts are missed.**
The runs were made at 99ed3dd2, side by side, each pinned to two cores of a 32-core VM whose load average was 45 to 230. Other work could still run on those cores. Libraries were compiled already.

| Run | Whole command | `e2e` | Simulator | Failed, besides `TestACoopRehearsesItsDepositWithItsOwnKey` |
|---|---|---|---|---|
| Before, at 78d699c4, as three parts | 2,752 s | 1,881 s | 419 s | The Heze crossing, while a benchmark took every core. The rehearsal passed |
| 1 | 2,318 s | 1,609 s | 367 s | `TestRealBlocksAreSoldAndPaidForAmidFaultsAndInvalidBids` |
| 2 | 2,321 s | 1,629 s | 363 s | Nothing |
| 3 | 2,309 s | 1,628 s | 370 s | `TestTheScenarioExpelSellsEverySlot` |
| 4 | 2,325 s | 1,610 s | 361 s | `TestFaults` |
| 5 | 2,489 s | 1,609 s | 505 s | Nothing |

The first row also paid for a profiler and for compiling the tests, so only its `e2e` is a fair comparison.
One earlier run, at 4066ee64, was stopped after 18 minutes. The same benchmark had failed its test of real blocks.

| Failure | Cause | Outcome |
|---|---|---|
| The rehearsal, in all five | Relays had just learnt to sell a builder's first active slot. For that slot `status` said ready, while `doctor` failed the builder as pending | Fixed in `doctor` at 3f7541f7. The test is unchanged, and passed three of three |
| `TestFaults`, seed 421579246 | Twelve relays refused one date during the freeze. The load was only 4 ms late, so this was the protocol: stranded bids were not finished for 30 s after cores had been full | Fixed at 42b5b6ed. The test then passed 16 of 16 on two cores, with new seeds |
| Expel, seed 473206947 | 8 of 252 headers were refused in one slot, and the load itself was 68 ms late. That other work took the cores is inferred | Not fixed |
| Real blocks, seed 7 | 4 of 125 headers were slow during the cut, and the links 30 ms late. One may be | Not traced |

The whole command has not been run on two cores since those fixes.

### Why 20 minutes is out of reach

A run uses 2,290 s of CPU, which alone fills two cores for 19 minutes. And 28 tests with load or blobs each need both cores in their bursts, for 897 s of real slots in all.

| Option | Gain | Outcome |
|---|---|---|
| Four quiet networks at once, in place of three | 160 such tests last 2,790 s, so about 230 s | Done |
| Five at once | 140 s more | Not kept. All passed in one run, on 1.0 to 1.3 cores, but a slower host would have little to spare |
| `t.Parallel` in eight tests whose cases were parallel already. The suite had waited for each | About 40 s on two cores, and an estimated 150 s of each `e2e` run on 32 | Done |
| Run the simulator beside `e2e`, at idle priority | Up to 6 minutes | Not tried. It needs a script in place of `go test`, and risks the loaded tests |
| Speed the simulator up | Its profile is flat. The largest item is the snapshot after each step, at 15% | Not done. Taking snapshots only when read would run that code in fewer states |

## CI on 32 cores

`.ci/run` took 2,004 s from a cold cache, and left 25 GB there.

| Waste | Change | Measured |
|---|---|---|
| Each of 399 mutants was compiled and linked with its dependents | 392 share one build, in which a variable picks a changed copy of one function. The other seven change a constant | All were caught, in 6,620 s of CPU, of which 6,345 were the hunts |
| Each hunt began a seed on every core, though most mutants fail one of the first few | The first 30 seeds run in turn | Not timed by itself |
| 46 of the simulator's tests held the rest up while their cases ran, and one ran 533 seeds on one core | They run beside the others, and that one in eight parts | The package takes 8,100 s of CPU under the race detector |
| `lab/aging` took 136 s of the last phase under the race detector, though its clock is fake | It runs beside the compilers | Not timed by itself |
| Nine tests once failed together as the disk stalled for 13 s, probably to write the build cache back | `e2e` syncs the disks before its first test | The stall was not reproduced |

Eight mutants take 4,000 s of that CPU, as they first fail at seeds from 426 to 1,490. A story for each is the next gain.

The shared build is first run with no mutant, so that a fault in it cannot pass for a catch. That found `TestASlotWithVeryManyBidsCanBeListed` timing out on a starved machine, which had "caught" three mutants.
It now has a fake clock, and other tests catch those three. The ledger's tests are left out of that control, since most still go by the real clock.

A run of `e2e` with `-race-relays` on 12 cores took 844 s at 69b3c1a5, and one test failed. `TestNoNetworkIsFoundedAgainOverAFollowerThatVotedLast` waits for one voter to exit, and another rightly did so first.
The test [now allows for that](check-review.md). These parts add up to an estimated 24 minutes for `.ci/run`, which was not timed whole.
