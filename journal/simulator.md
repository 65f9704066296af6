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

At 151bbb1, the last change to the protocol, **1,000,000 seeds from 100,000,000 had no failure**. They took 33 minutes.

| Exercised | Count |
|---|---|
| Bids acknowledged | 17,696,845 |
| Headers served | 563,718,825 |
| Deliveries held to 1 s | 1,533,514 |
| Answers held to agreement | 6,564,600 |
| Restarts held to 3 s | 85,413 |
| Repairs seen through | 179,340 |
| Roster changes | 100,000 |

These breaches fell under [the two exceptions for lost disks](../docs/promises.md#when-disks-are-lost), and did not count as failures:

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
