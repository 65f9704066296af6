# Faults found

Each has a regression test. The first three stories were run against the protocol at 4a3f65d, and those from seed 5266710 on
against 81f556c, and fail there. Seeds name runs of the simulator as it was then, and mean other runs now.

## By the simulator

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| Samples of dead voters' wrong clocks set network time for 5 s. Relays dropped an opening as too far ahead, and never looked again | Seed 573: a healed quorum had no auction | Samples last 2 s, and an opening passes by either the wall clock or network time | `TestWrongClocksDieWithTheirVoters` |
| An exchange that sat in a queue for 3 s became a clock sample | Seed 1033: a timely block was refused as late | Exchanges over 500 ms are ignored | `TestExchangeThatSatInAQueueIsIgnored` |
| A follower whose upstream was dead or stale looked abroad only when nearly stale itself, at one random voter at a time | Seeds 12839 and 28268: refusals with a quorum in reach | It keeps the nearest fresh relay as a stand-in | `TestFollowerKeepsServingWhenItsRegionHasNoVoters` |
| A delivery tried every holder that gossip had named, though a live one had answered. Just after a partition that left no time for a lost packet | 2 of 3,830 deliveries over 1 s, at 3% loss with holders cut off | Holders that have answered go first, at once. Then 0 of 9,124 | `TestDeliveryDoesNotWaitForHoldersThatWereJustCutOff` |
| A voter cut off from its neighbours reported them dead, and was then the only one asked. Its region got no copies | Seed 24447: a healed quorum could not store a bid | Such news yields to that of a majority, and all voters are asked when most seem down | `TestOneIsolatedVoterDoesNotHideItsRegion` |
| A live peer's clock sample expired if every later exchange was slower, which moved the median. Shortening the samples' life had made it likelier | Read from the code after seed 24578: two winners, with 6 of 13 clocks out | Any exchange renews the sample | `TestPeerThatOnlyAnswersSlowlyKeepsItsSay` |
| A follower took the median of every relay that it had lately asked. Samples from across a congested link outvoted its own upstream | Seed 106955: two winners, with every wall clock right | A follower goes by its quickest exchange | `TestFollowerGoesByItsNearestSource` |
| Followers slowed their search for a source after a second, to spare the voters of a large region. One whose upstream was dead could then miss a live quorum for over a second, and a cold start looked like such an outage | Seeds 1099264, 2001613, 2009073, 2020251 and 2044063: refusals with a quorum in reach | Only regions with over eight followers a voter slow down, and not while a quorum answers. In those, such a follower can still be a second or two late | `TestFollowerOfDeadVotersIsBackSoonAfterALongOutage` |
| A follower's upstream was cut off from a neighbour, and said that their region had too few holders. The follower never sent it a copy | Seed 2000778: a healed quorum could not store a bid | From the third attempt, such a region's voters are tried in turn | `TestFollowerOfAnIsolatedVoterStillUsesItsRegion` |
| Voters that had all lost their disks told a proposer that its bid was unknown, which clients take as final | [Four seeds in a million](simulator.md) | Only voters that have run since before the slot count | `TestWipedVotersDoNotTellAProposerThatItsBidIsUnknown` |
| The nearest quorum settled which slots were untouched, though a voter in reach remembered more. Its denials then counted | Seed 5266710 at 81f556c: a saved bid read back as unknown | [The roll call](recovery-and-claims.md#the-roll-call) | `TestOneDistantVoterRemindsAQuorumOfASlot`, `TestAQuorumThatForgotASlotDeniesNoneOfItsBids`, and two mutants |
| Wiped voters revived a replaced roster with their links up, and denied the new roster's bids | Seeds 5478129 and 6019739 at 81f556c | The roll call, and [asking those who know](roster-changes.md#lost-disks) | `TestOneVoterInReachKeepsTheOldRosterFromReviving`, `TestWipedVotersLearnOfAChangeFromAnyMember` |
| A follower took a dead upstream's delayed replies for signs of life, and stopped looking for another | Seed 3892102 at 2fa33dc: a refusal 1.4 s after the healing | A reply older than 320 ms says nothing of its sender | `TestFollowerIsNotLulledByRepliesThatSatInAQueue` |
| A voter drew each pull's partner at random, and went stale after a run of those that were up but behind dead links | Seed 18021082 at b8b194b: a healed quorum refused a header | Every other pull goes to the voter that last replied | `TestVoterStaysFreshThroughTheLinksThatWork` |

## On real processes

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| Two holders a region could both be among the dead of a live quorum | 3 of 30 slots undelivered, seed 46378067 | [Holders are a quorum](payload-path.md) | The `bare-quorum` scenario, and a mutant |
| Retries fed a queue until no bid was stored | `kestrel-worst` collapsed | [Closed-loop pacing](pacing.md) | `TestPaceSlowsForAQueueButNotForOneLateLaunch` |
| After a stall, every late launch was retried at once | `kestrel-worst`, seed 179961461: a slot's best bid ended `unavailable`. This flood was found by reading | Each attempt at the best launch keeps the others waiting. It did not cure the stall | `TestStalledDisksDoNotMakeEveryReplicationTryAgain` |
| Gates could not slow to what a shared disk took, and leads added copies | The same stall: a violation in 5 of 8 runs | [A window, and pacing by bytes](slow-disks.md) | `TestSchedulersSlowDownToWhatASharedVolumeCanTake` |
| A builder at its allowance lost its best bid | At 300,000 bids a second | [Its lowest goes instead](scaling.md) | `TestBuilderAtItsAllowanceKeepsItsBestBid` |

## By review

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| One lagging beacon node in each region could refuse a valid block, though a quorum's nodes would have taken it. That broke P4 | Read from the code, then scripted. No sweep had hit it | It takes a quorum to refuse. Once a peer rejects, most voters of each region are asked | `TestLaggingMinorityOfEachRegionCannotRejectABlock` |
| A parent known only to a follower's feed never reached the voters, so no other relay could check its proposer | Read from the code, then scripted | An auction's first launches carry its opening | `TestParentKnownOnlyToAFollowersFeedOpensEverywhere` |
| A rejected block was published again for every request and round | 306 publications for 39 requests, on real processes | For 500 ms after a rejection, requests wait and share one new attempt | `TestRequestsForARejectedBlockShareItsPublications` |
| After a cold start with sound disks, a relay that was ready for the next slot called the forfeited slot's served bid unknown. The rule was outside the simulator, in `relay/proposers.go` | Read from the code, then reproduced on five processes | It must be fresh for that very slot | `TestAColdStartDoesNotDenyAServedBid` |
| A holder that had dropped a corrupt copy was still sure that it never had one | Read from the code, then scripted | Damage ends its certainty about the slots so far. Sweeps now corrupt records | `TestACorruptCopyIsNoProofOfAbsence` |
| A wiped voter ran the old roster on a stale peer's word, though its own file replaced it | Read from the code, then scripted | It doubts that roster | `TestAWipedVoterWithTheNewFileRevivesTheOldRosterOnlyIfTold` |
| A wiped voter with a slow clock had no other witness if its beacon node was slow, or the last block missed | Read from the code, then scripted | It waits for the node's own idea of the slot | `TestBeaconNodesRemindAWipedNetworkOfASlot` |

In the story of the rejected block, 60 requests cost 360 publications before and 146 after, and three waves of them took 2.9 s to refuse, up from
1.2 s. A lone request costs more than it did, as a quorum is asked. Answering from the remembered rejection would be cheaper,
but would refuse a valid block whose nodes had since caught up.

A second reader went through the simulator's excuses. Four were wider than the docs, and are now narrower.

| Excuse | A limit of any such system? | What changed |
|---|---|---|
| Lost disk, clock behind | Only if the beacon node is behind too: such a quorum cannot tell this start from its first. Tollgate did not then ask it for its head slot, which usually settles it | One such voter waived the slot. Now a quorum must also have lacked the slot on disk, and only real breaches are counted. The docs had named network time as a witness, but a voter may have no samples yet |
| 4.5 s after a clock fault | The refusals are allowed, and the length is Tollgate's own: two samples' lives and an exchange | Any wrong clock, even a follower's, waived P4 and P6's timing, which the docs did not say. Both are now held when a steady network outvotes the wrong clocks |
| P5's clocks | Yes for drift and for a wrong majority. A third, and a running voter in the region, are Tollgate's own | Nothing |
| `unknown_bid` with every copy gone | Yes | It was also waived for any proposer who signed twice. Now only for a bid that was never served |
| Lost disks in a roster change | No, a choice. Voters could refuse to pledge for good after a cold start, but then no network could change its roster after one | It excused breaches from before the disk was lost. Now only later ones |

## Conditions that the first plan did not state

All are in `docs/promises.md`.

- **P2 and P6 can fail after a cold start with lost disks and slow clocks.** In seed 26 every clock stepped back 1.5 s, to
  before the slot went on sale, and every disk was wiped. A relay then served "no bid" for an acknowledged bid. Nothing was
  left that knew of the slot, so this is not fixed. The exception has since been narrowed to
  [what cannot be removed](recovery-and-claims.md#what-cannot-be-removed), and `sim/amnesia.go` at `3e12890` excuses only that.
- **P5 needs steady clocks.** At 1% drift, 21 of 2,000 seeds disagreed, and at 100 ppm none of 6,000. The check was wrong
  to demand it: samples are held against the monotonic clock. Safety is still checked at 1%.
- **P5 needs more than a bare majority of right clocks.** The median is over the voters lately heard, which in a large region
  is not all of them. The check first allowed any minority of wrong clocks, and now allows a third.
- **P5 needs a running voter in the relay's region,** since receipts go to voters. This showed in 11 of 30,000 seeds, along
  with the follower's fault above. The check now leaves such relays out.
- **P3's quorum must have seen the reorg in its current run,** and **P4's second** needs direct links and no congestion.
  These came from reading the code, and the checks have had them from the start.

## Not fixed

- **Lost disks during a roster change can split the network for good.** In seed 66159 four of seven relays were wiped
  just after a takeover, operators installed a rival, and both rosters were still serving 19 s after every link healed. In
  seed 77369 five of seven were wiped, and the change never finished. Both are within the exception that roster changes
  state, but neither ends without an operator. The simulator now excuses a stall only once a rival has taken over,
  with the P1 and false-refusal breaches that follow. At cddad27 it excused one in 157 of the 6,517 changes made amid faults.

## In the simulator itself

- The healed quorum was judged 2.25 s after its clocks came right, but a follower can remember a wrong clock for 4.5 s (seed 30361).
- The check of `unknown_bid` counted a copy that was synced only after its voter had been asked, when wipes had destroyed
  all the others (seed 209003). It now counts the copies that existed when the request came.
- The simulator's operators skipped one step of the runbook: putting the old file back at voters that have lost their disks
  and have only the new one (seed 1038579). No relay can get past that alone, as it lacks the old voters' keys. With the step
  added, the stalls excused in one set of 3,483 roster changes fell from 13 to none. The check is unchanged.
- The excuse for a forgotten slot first went by who had been in reach so far, so it covered a voter's first 500 ms whoever was there. It now waits
  for the roll call to end. The mutant that removes the roll call also needed a plot that leaves one witness, and asks the others at once.
- A plot that wipes every disk, with every clock and beacon node behind, got `unknown_bid` in 4 of 59,499 seeds (17029507 at ec39b18).
  A copy that was on its way had landed on an empty disk. Only asking every voter would avoid that, and then one dead voter would end all denials.
  It was first excused (b8b194b), which made the check looser than it had been, and a review said so. That was the wrong way round: a
  denial is worth little and a wrong one is final. Every voter must now deny a bid, and the check is as it was. The mutant
  that let a voter be sure before it had heard from all the others then survived 50,000 seeds, so it now removes the new rule. The old one stays. That change also left two stories passing without the rules that they were written for, so each rule has a new story.
- A plot could strike after the healing, and kill a voter of the quorum (seed 44478).
- A property test of deadlines drew them in any order, and failed. A node's deadlines never go back, so the test was wrong.

## On the way to a clean million

| Fault | Found by | Fix, and its test |
|---|---|---|
| **P5:** a follower kept a stand-in's wrong time for 2 s after a partition, because that sample had the shortest round trip | Seed 60265601 at 7488d63 | It ignores sources that it has stopped asking. `TestAFollowerDropsTheTimeOfASourceThatItHasLeft` |
| **Progress:** a queue left a region's round trip at 1.6 s, and with that link then cut, nothing lowered it. A launch got three tries in its 3 s | Seed 60528168 at 7488d63 | The estimate stops at 400 ms. `TestALongQueueDoesNotPassForDistance` |
| **P3:** a relay that restarted after an auction opened ignored its own feed's reorg, and served the parent until a quorum's word came | A second checker, on real processes. The simulator's feed had copied the fault, and `tollgate check` excuses a relay for 3 s after a restart | The feed also judges auctions that came from peers. `TestARelayRestartedMidAuctionBelievesItsOwnFeedsReorg` |
| A relay that started on a failing disk exited | `faults`, seed 7371660 | It waits. `TestARelayStartedOnAFailingDiskWaitsForIt` |
| One failed write to the registrations or the ledger ended the process. The devnet's disk faults reach neither | Reading | `internal/base/kv`, and its tests |
| A voter whose clock had been ahead skipped its audits until real time caught up | Reading | `TestSlotsAreAuditedAgainOnceAFastClockIsPutRight` |
| A stall on one leg of an exchange was reported as a wrong clock | The soak | `TestAStalledExchangeIsNoSkew` |

Two more seeds, at 6c20b6e, showed demands that went past the promises:

- In 50365925 a follower had rejoined, and was failed for being stale 223 ms after its region's only voter died. Finding another source
  takes a round trip. The check now lets off a follower that has served since it started, if its last voter stopped in the last 400 ms.
- In 50167719 every disk was wiped during a roster change, and the simulated operator ignored the file that every status asked for. My
  first correction only turned that into a split, which excuses a stall, and a review caught it. A rival that outlives every copy of the other
  roster must now make progress, and in that seed it does. The same review found that putting the old file back excused too much.
