# Cheaper and steadier tests

## The problem

At 2175d33c the simulator's 571 tests took 1,697 s of CPU, each run by itself under a profiler on four cores of a busy machine. The first phase of CI took 925 s of 32 cores, though it left three tests out under the race detector.
Every figure here is from that machine, where the same work varies by a third.

## The simulator

The profile is flat. Its largest parts are allocation (14%) and the snapshot after each step (12%). A few tests had hot spots of their own, all in the core.

| Change | Its share before |
|---|---|
| A story is traced only on request | About 5% of a story |
| Keys are compared field by field, and the window guesses the next auction | 30% of the seeds with simulators that disagree |
| What the tips say of an auction is counted once for each change of a tip | 20% of the seeds with reorgs, and 4% of all |
| A waiting ticket searches only the verdicts that are new to it | 91% of the floods at a simulator |
| A voter's seat is found by index | 6% of idle gossip |
| A ballast of 16 MB, in place of a heap of up to 1.3 GB in a sweep | Eight seeds took 0.09 s in the kernel, against 0.36 |

Ten seeds' traces were compared before and after the first four, and were the same. These ran side by side, once each, in seconds of CPU:

| Test | 2175d33c | 0ecb3a58 |
|---|---|---|
| `TestNoFloodKeepsAnHonestBidFromTheSimulator` | 7.8 | 0.6 |
| The heaviest case of `TestStakeThatGetsNoSecondOpinionKeepsNoBidOut` | 5.4 | 3.3 |
| Two cases of `TestAQuorumThatForgetsOneBlockReleasesNoOther` | 4.9 | 4.3 |
| `TestTheLiveParentIsServedAfterManyReorgs` | 9.3 | 8.4 |

The whole package then took 1,530 s at e8f3896f and 1,120 s at fde44318. **So it is far from v0.7.0's ten minutes.** What is left is the protocol's own idle gossip, in many more stories.

| Not kept | Why |
|---|---|
| Huge pages for the tests | No gain: 10.3 s and 1.3 in the kernel, against 10.5 and 0.6 |
| All the stories under the race detector, with the three longest | They had not ended after 138 minutes of CPU, so CI still runs those three only without it |
| A smaller heap under the race detector | One run was faster and one slower. The detector costs about eight times the plain run, nearly all in its own reads |
| Snapshots only when read | Not built. Taking one updates freshness, so seeds would play other runs, and fewer states would be tried |

`records/preferences`, `records/ledger` and `lab/aging` spend about half of their CPU in the kernel. In the first, that is mostly opening and syncing databases. They were not changed.

## Mutants

Most are caught in a second or two. The cost was in those that no early seed catches: 26 of 417 passed the first 30.

| Change | Before | After |
|---|---|---|
| The stake's rules are hunted in its own world, with no network | Three passed 30 seeds, and one took 15 s | Under 1 s each |
| Twenty get a story. Eight of those were found by running existing stories with each mutant | Over 30 seeds each | 0.1 to 1 s |
| A hunt ends at the first case that fails, and two name their case | 73 and 68 s | Under 1 s each |
| Four change a constant's one use | A build of their own | The shared one |

At 5b518cb5, 463 of 469 were caught in 895 s of CPU, with hunts cut off at 120 seeds. Of the other six, one now has a story. Three need 80 to 340 seeds, and one of those is now hunted only where the roster changes.
The last two had stories that catch them with one set of dice in four, and a change in timing had taken their luck away. So a story that misses is now played with other dice. A catch counts only if those dice do not break the same check without the mutant.

## Stories that pass by luck

`-dice N` gives every story other draws, as any change in timing does. One other set, and three commits' own, showed these:

| Test | Fails with | Cause | Outcome |
|---|---|---|---|
| `TestTwoBidsThatAreLoweredAsTheyAreCheckedDoNotEndEachOther` | 1 of 8 | [A bug](bugs/u60-tied-lowerings.md) | Fixed |
| `TestSeedsWithSimulatorsThatDisagree` | 1 seed of 80 | Every region ran every block that a seconder had refused, out of turn | Fixed at a2e0f282 |
| `TestAnAuctionThatOnlyALoneRelayHeardOpensWhenTheRestReturn` | 2 of 8 | It bid before a quorum was back, as each relay's time away is drawn | It waits for its relay to be ready |
| `TestHealthyRegionsGoOnSelling` | 2 of 12, in two cases that leave a bare quorum | Every healthy relay refuses one date after 300 ms, as in [R13](bugs/r13-tied-words.md). The words were not read | Two causes are fixed, and [ties remain](bugs/r13-tied-words.md#what-two-stories-still-meet) |
| `TestNoDateIsRefusedWhenARegionIsCutOffAsABidIsStored` | 1 of 4 | The same refusal, of one date in 10,000 | Open |
| `TestThreeRegionsInAOneWayRingCarryOn` | 5 of 60 | A relay waits 160 ms for proof, and a better bid falls due meanwhile | [Fixed](bugs/tied-speakers.md) |
| `TestSeedsWithCollateral` | One seed seen | In a slot of 1.2 s, soon after a start, a lien's 200 ms to a quorum outlast the deadline for release | [The test was wrong](bugs/lien-in-a-short-slot.md) |

A sweep with a mutant also broke `right-time` once, for no reason of the mutant's. A voter had been paused while every clock was put right, and woke with the network off and its old time. That was not repeated without the mutant.
