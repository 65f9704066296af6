# The simulator

The claim, cold-start and delivery rules had been checked by reasoning only, and real processes are too slow to reach rare
orders of events. So `internal/lab/sim` runs the real protocol from a seed. [Faults found](faults-found.md) lists what it caught.
All figures here are from a shared 32-core machine.

## Choices

- **Small networks and short slots.** Most seeds have one or three voters a region, and slots of 1.2 to 2.4 s. A seed cost
  48 ms of CPU when first measured. Messages pass by pointer, and one seed in fifty uses the codec.
- **A few kinds of fault a seed,** so that auctions still get far enough to go wrong.
- **An adversary who looks inside.** A broken rule matters only if the right relays then fall silent. After a vote, an
  acknowledgement or a claim, a plot finds the relays that know of it, and cuts off or restarts just those. The alternative was
  to assert internal invariants. That would show that a rule is missing, but not that a client could be harmed.
- **The checks count quorums themselves,** so a mutant of package `roster` cannot fool them.
- **Promises with conditions.** Each kind of trouble remembers when it last held. P4, P5 and availability are demanded whenever
  their conditions held, in the midst of other faults, and a sweep prints how often that was.

## A million seeds

The protocol has changed much since the [clean million at 151bbb1](#the-clean-million-at-151bbb1). The simulator's beacon nodes now take time to import a
block and may announce wrong attributes, and the excuses for lost disks are gone. [The last section](#what-one-sweep-excused) counts what is still excused.

| Commit | Seeds | Failed |
|---|---|---|
| 02bd934, with a cap on the spacing of grants | 900,000 | 49 |
| 5829a2b | 40,000 from 5,000,000 | 3 |
| 833a33f | 1,000,000 from 10,000,000 | 8 |
| d19c304, with the new feeds, proof and admission | 987,500 from 20,000,000 | 43 |
| 1f3fd12 | 993,750 from 30,000,000 | 6 |
| e3f7ae5, with races | 136,000 from 60,000,000 | 1 |
| 1806fca | 447,000 from 70,000,000 | 1 |
| 6463468 | 286,000 from 81,000,000 | 0 |
| 47c217e, with most of the [fixes since the fourth release](bugs) | 12,000 from 200,000,000, and 10,000 dense ones from 1,000,002,000,000 | 0 |
| 8308162 | 30,000 from 300,000,000, and 20,000 dense ones from 1,000,003,000,000 | 12 |
| 4a7655d | 10,000 from 320,000,000, and 10,000 dense ones from 1,000,005,000,000 | 0 |
| 3726ff9, with the same core | 50,000 from 330,000,000, and 60,000 dense ones from 1,000,006,000,000 | [1](bugs/n-dropped-roster.md) |
| e414f1d, with [the echo](bugs/c11-two-winners-for-a-date.md) that was then taken out | 20,000 from 350,000,000, and 25,000 dense ones from 1,000,008,000,000, in runs of 5,000 | 1, a refusal by a bare quorum |
| 687763b | 60,000 | 5. Two were [an abandoned parent](bugs/c5-reorg-in-a-gap.md), since fixed, two look like [C15](bugs/c15-lost-preferences.md), and one came with the echo |
| d4389a9 | 5,000 from 360,000,000, and 5,000 dense ones from 1,000,009,000,000 | 0 |
| d4389a9 | 97,500 from 400,000,000, and 97,500 dense ones from 1,000,010,000,000 | 9, all refusals: [a dropped roster](bugs/n-roster-nobody-held.md), [a false snapshot](bugs/n-new-disk-taken-for-a-snapshot.md), two of [N26](bugs/n-unread-blocks.md), one of [C13](bugs/c13-two-nodes-of-nine.md) and three of [C15](bugs/c15-lost-preferences.md). The last, 400093670, was not traced, and passes at 1f00c2d |
| 371d8588, before [agreeing beside the copy](beside-the-copy.md) | 1,077 with collateral from 250,007,200,000 | 6: four of `P4-delivered`, one with `progress`, and two of `true-record`. None was traced |
| About 7724d881 | 3,000 from 7,300,000, and 1,000 with collateral from 250,007,200,000 | 12: three [short slots](bugs/short-slots-in-the-simulator.md#the-same-for-drawn-proposers), one [recording](bugs/recording-without-a-quorum.md), and three of `available` and five of `true-record` that were not traced |
| 8188f308 | 600 each from 8,100,000, 500,008,100,000 and 1,000,008,100,000, and 626 from 250,008,100,000 | 5: a short slot, `bounded`, [a pledge](beside-the-copy.md#a-bid-that-is-echoed-and-never-stored) and `true-record`, which all pass at de05405a, and 1000008100326 |
| de05405a, before its last rebase | 200 each from 9,100,000, 250,009,200,000, 500,009,100,000 and 1,000,009,100,000, and 296 from 250,009,100,000 | 1, 250009100228 |
| 7c3c2419 | 342 from 10,100,000, 165 from 250,010,100,000, 186 from 250,010,200,000 and 121 from 750,010,100,000 | 0 |

Two of those are open, and neither is a wrong answer. In 1000008100326 (`available`) a relay whose node names a wrong root refuses a parent that the chain left a second before, as in [C13](bugs/c13-two-nodes-of-nine.md).
In 250009100228 (`true-record`) a voter with a rolled-back disk writes a row with no value, after five others have written it with one. The check counts on another voter, which was rolled back and restarted a second before the bid, and did not vouch for its slot. Whether it could have was not settled.

The fixes before 1f3fd12 are in [the feed's rules](feed-rules.md), [missed reorgs](missed-reorgs.md) and [one winner](one-winner.md). Of its six,
`P3-abandoned` at 30035021, 30668031 and 30910306 was [a withheld payload behind a wrong root](feed-rules.md#three-troubles-at-once), and `available` at 30583037 was [a fault of the check](check-review.md#after-the-last-million).
The other two are `P5-agreed` at 30046439 and 30978570. Three excuses were narrowed after that sweep.
Those two and the next, 60128444, are in [one winner](one-winner.md#what-races-found). The sweeps from e3f7ae5 on were each cut short, so no million has yet passed on one commit.

Before 6463468 the last failure was `true-record` at 70526230. Two builders bid one block. The better bid was staged at a quorum, but only its own region heard that it was valid, served it, and was then cut off.
The rest recorded the other. A record now waits, for up to 10 s, for every relay while a better staged copy is in doubt. Waiting for any such copy would have delayed the record whenever a bid failed simulation
with a relay down, so a relay also says which staged bids it has withdrawn.

### Faults in the relay

| Breach | Seeds | Cause | Fix |
|---|---|---|---|
| P4 | 37 of the 49 | The publisher died while other nodes refused the block that they were importing. They were asked at 0, 500 and 1,000 ms | A request that still waits has its nodes look at 900 ms |
| P4 | 3076496, 3489696 | A fetch asked a dead holder once for each of its bids, or waited on a repeat though a new holder had turned up | Each holder is one candidate, and a new one does not wait for a repeat |
| P4 | 3594506, 5036996 | Only one follower saw the block, and it stood by for 400 ms for voters that had never heard of it | It stands by for 200 ms unless it hears of a claim |
| A false `block_rejected` | 3630399 | The quorum's rejections were 970 ms old, and the relay had since been cut off from those voters | Rejections are forgotten once, at 500 ms |
| P4 | 10176861 | Holders replied by a detour since the asker's only voter was cut off, and the fetch went back that way | The reply says whether the question came directly |
| P5 | 10982581 | A request waited 30 ms for proof, during which a bid that was not yet visible reached its deadline at that relay alone | The wait ends before such a deadline |
| `rejoins` | 10390421 | After everybody had restarted, a follower judged its health by a slot that had ended | It goes by the slot in progress at least |

The first of these had several possible cures. The last column counts the times that an invalid block goes to beacon nodes when all 20 relays are sent it three times.
Its test allows fewer than 180.

| Option | Import that can be survived | Publications |
|---|---|---|
| A pause of 400 ms, and a check that excuses imports after 500 ms (e290a30) | 500 ms | Under 180 |
| An extra look at 900 ms, and peers asked again at 750 ms | 850 ms | 211 |
| An extra look at 900 ms, and peers asked again at 500 ms | 850 ms | 180 |
| **The nearest look is moved to 900 ms,** and peers are asked again at 500 ms | 850 ms | 136 |

A node that has imported a block keeps it, so one look as late as possible does as much for the promise as any number of earlier ones.
Polling the node's headers would answer sooner, and send no block. I did not build it, since it needs a second way to prove a broadcast, on which the payload's secrecy would rest.
The first option had made these seeds look cured when they were mostly excused.

### Faults in the simulator

| Check | Seeds | Why it was wrong | Change |
|---|---|---|---|
| `available` | 8 of the 49, and 5036932 | It counted the announcements of voters that died before they could tell anyone. With three regions, the survivors would know just the same had the dead announced the rival | A dead voter counts if it had 400 ms and a link |
| `available` | 10980595 | My first version of that rule counted a running voter's announcement at once | It too needs 400 ms |
| `rejoins` | 5032350 | A follower had been serving, and its only voter restarted 200 ms before the check. A silence and a round trip take 280 ms | The excuse for a voter that has just died covers one that has just restarted |
| `P5-agreed` | 10671318 | Feeds dropped one of a parent's two auctions during the poll, which the check did not count as a change | It does |
| `progress` | 10733635 | The plot for one machine a minute ahead struck two at once. Two clocks do move the window, which remains a limit | Two get the usual wait for wrong clocks |
| `no-spin` | 10085511, 10878717 | A paused relay's one timer was queued once for each time that it had been set | It fires once |

I first took `no-spin` for a part that kept waking itself, but a log of every timer showed none. I also considered pushing every announcement to all voters,
which would narrow the gap behind `available` but cannot close it across a partition.

### The clean million at 151bbb1

At 151bbb1, **1,000,000 seeds from 100,000,000 had no failure**. They took 33 minutes.

| Exercised | Count |
|---|---|
| Bids acknowledged | 17,696,845 |
| Headers served | 563,718,825 |
| Deliveries held to 1 s | 1,533,514 |
| Answers held to agreement | 6,564,600 |
| Restarts held to 3 s | 85,413 |
| Repairs seen through | 179,340 |
| Roster changes | 100,000 |

These breaches fell under two exceptions for lost disks, [since removed](witnesses.md), and did not count as failures:

| Excused | Runs |
|---|---|
| A stale header, after a slot was forgotten by all in reach. A plot aims at this | 35,717 |
| A second block, likewise | 34 |
| A stale header from a revived roster | 7 |
| Two rosters in force, or one slot served under both | 9 |
| A change that stalled after such a split | 2 |

That was the fifth attempt, each from fresh seeds. The other four were stopped by fixes after 450,000, 600,000, none and 150,000 seeds, and
had [four failures](faults-found.md#on-the-way-to-a-clean-million) between them. At one in 300,000, another million could well find a fifth.

### The first million

At 11a3b30, 974,400 seeds from 5,000,000 to 6,160,000 ran on 168 machines, and **7 failed**. At 2fa33dc another 825,000
runs had 11 failures; I read three of those, two of the first kind below and one healed quorum that did not save a bid.

| Seeds | Breach | State |
|---|---|---|
| 5582079, 5761469, 6080179, 6103629 | A proposer's served bid was called unknown, on the word of voters that had all been wiped | Fixed in 6b7a25c. The seeds pass |
| 5478129, 6019739 | The same answer, after most of an old roster's voters were wiped following a roster change | Fixed in 15ebdd2, by [the roll call](recovery-and-claims.md#the-roll-call) |
| 5266710 | A read-back said `unknown_bid`, after two of three voters were wiped with their clocks behind | Fixed likewise |

None of the seven is a breach of P2, P3 or P6. The last three seeds now name other runs, so each fault is a story in
`amnesia_test.go` at `3e12890`. The healed quorum that did not save a bid was [a follower's fault](faults-found.md).

## Sweeps

After the roll call, 136,061 seeds had five failures: four stray copies that are now part of the stated exception, and one voter
that went stale. [Faults found](faults-found.md) has both. From that fix, 3a6df6a, to 6ed114f, 118,258 more had none. A copy of the simulator
weighted toward lost disks, wrong clocks and roster changes ran 119,582 seeds alongside, and found nothing.

| Excused in those 118,258 seeds | Runs |
|---|---|
| A stale header, after a slot was forgotten by all in reach. A plot aims at this | 4,247 |
| A second block, likewise | 4 |
| `unknown_bid`, after every voter forgot the slot | 1 |
| A stale header from a revived roster | 3 |
| One slot served under two rosters | 2 |

At 2fa33dc, 44,846 seeds from 1,110,000 had no violation.

| Exercised | Count |
|---|---|
| Bids acknowledged | 803,578 |
| Header answers judged, apart from refusals | 25,380,320 |
| Deliveries held to 1 s (with clocks out) | 67,624 (19) |
| Answers held to agreement (with clocks out) | 283,201 (1,619) |
| Restarts held to 3 s | 4,254 |
| Repairs seen through | 8,147 |
| Roster changes | 4,484 |
| Stale answers excused, after a quorum forgot a slot with a clock behind | 1,015 |
| Roster changes excused as split or stalled, after lost disks | At most 2 |

Earlier sweeps found about one failure in 25,000 seeds, and one of 40,000 seeds at d16fb6e found none, so a clean sweep of
this size proves little. At 6bfceed 12 of 125,000 seeds failed. Two of those were a follower that passed over its own region, and
the traces of the other ten fit a change of minutes before, which slowed the followers' search. Both are fixed.

Seed 566 failed `progress` at e3c7af6, by a fault of the simulator. A peer had recognised a voter's snapshot, so that voter rightly waited for `recover --without`. The simulator withheld that command,
because the voter had written its rosters since and so passed for a witness. A snapshot now counts as one until its voter saves a later slot, and with that change the seed passes at that commit.

## Removing rules

`mutants_test.go` takes out one rule at a time, through a build overlay. Seeds run from 0 until the named promise breaks for a
client. These are the first such seeds at 6ed114f. All 27 were still caught at c52d28d.

| Rule removed | Breaks | First seed |
|---|---|---|
| A quorum has most voters of each region | P2 | 11 |
| A poll hears most voters of the region | P2 | 1 |
| Forwarding ignores tips | P2 | 1,372 |
| Forwarding ignores clocks | P2 | 3 |
| An acknowledgement needs a quorum of votes | P2 | 11 |
| An acknowledgement needs most regions to hold the bid | P1 | 1 |
| A vote expires | P2 | 2,768 |
| A poll counts from when it left | P2 | 17 |
| A pull counts from when it left | P2 | 13 |
| A reply carries every register | P2 | 13 |
| Freshness moves only after the merge | P2 | 3 |
| A deadline outranks the reveal time | P2 | 3 |
| A step inherits the deadlines of those it replaces | P2 | 124 |
| Every start is a recovery | P2 | 11 |
| Recovery waits out old votes | P2 | 2,187 |
| A cold start waits for every voter in reach | P2 | 682 |
| A denial needs word from every voter | A true denial | 30 |
| A region has more than one holder | P4 | 15 |
| A large region has more than two holders | P4 | 6,925 |
| A release needs a claim | P6 | 4 |
| A claim needs a quorum | P6 | 4 |
| A recovering voter grants no claim | P6 | 138 |
| Recovery restores claims | P6 | 751 |
| A parent that may be abandoned is not served | P3 | 429 |
| A roster refuses the slots that it may have handed over | P2 | 3,829 |
| A handover needs a quorum of pledges | One roster | 9 |
| Gossip carries the pact | P2 | 260 |

Two mutants at first survived 10,000 seeds. "A poll counts from when it left" needed links that are steadily late, which
no fault made, and its substitution was partly undone by a guard beside it. "Recovery restores claims" needed a proposer who
sends a block to each side of a partition, and a voter that restarts between them. Both are now in every sweep.

Two rules of roster changes also survive 10,000 seeds: that an earlier proposal is carried on, and that a pact survives a
cold start. They are left out of the table, and `handover/handover_test.go` covers them.

## Scale

`simulate kestrel` at 2fa33dc: eight bursts of 5,000 tight bids, Kestrel's links with 2 ms jitter and 0.5% loss, and seven
voters a region. Uploads take 3 to 6 ms and syncs up to 3 ms. Computing takes no time, and payloads are never lost.
Messages are those sent per second in the burst, before any packing into datagrams.

| Relays | Bid-to-everywhere p50 | p99 | Agreement in 80 polls | Voter, mean (busiest) | Follower, mean (busiest) |
|---|---|---|---|---|---|
| 40 | 159 ms | 178 ms | 1.000 | 1,163 (1,466) | 222 (246) |
| 40, at 3% loss | 159 ms | 179 ms | 1.000 | 1,160 (1,471) | 222 (251) |
| 200 | 160 ms | 178 ms | 1.000 | 1,533 (1,961) | 106 (153) |
| 1,000 | 157 ms | 177 ms | 1.000 | 2,278 (3,079) | 135 (448) |

At 40 relays, holding each bid on a quorum (f8bc132) cost 1 ms at p50. Giving a turn every 40 ms (de3e679) cost 9 ms at p50
and 15 ms at p99, and saved a third of a voter's messages.

At 1,000 relays the mean voter is within the target of 3,000 a second, and the busiest is just over. Pushes to followers grow
with the region. So do the gate's replies to waiting relays, which fall on one voter a slot.

## What one sweep excused

These counts are from `simulate --seeds 10000000:11000000`. Every seed is dense with faults, so they say nothing of how often a real network meets them.

That sweep held 1,999,078 deliveries to 1 s. These other timely, valid requests got no payload in 1 s, and each is counted under the first reason that applied:

| Reason | Requests |
|---|---|
| The relay itself stopped, was paused, or had a slow or failing disk | 105,273 |
| No quorum was in reach and voting | 125,438 |
| The roster was changing | 68,092 |
| Links were lossy or slow | 3,206 |
| Network time may have been wrong | 27,260 |
| Every copy in reach was wiped | 16 |
| Beacon nodes had failed | 500 |
| The publisher was out of reach, and no beacon node vouched in time | 229 |

| Check | What is excused | Count |
|---|---|---|
| `P5-agreed` | Two answers differed while P5's conditions did not hold | 500,902 pairs. Another 6,306,690 were held to agreement |
| `available` | A steady quorum refused a parent that a reorg had touched, or whose attributes no quorum had settled | 120,775 answers |
| | Among those, a quorum had settled them, but some of its voters died before they had 400 ms to spread the news | 146 answers |
| `rejoins` | A follower had come back in time, but its region's last voter stopped in the 400 ms before the check | 1 restart. In all, 195,728 were checked |

Where a random fault would have left the fault model, the relay lost power instead. That replaced 393,089 snapshots, 36,760 wipes and 3,435 restored backups.
