# The simulator

The claim, cold-start and delivery rules had been checked by reasoning only, and real processes are too slow to reach rare
orders of events. So `internal/sim` runs the real protocol from a seed. [Faults found](faults-found.md) lists what it caught.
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

## Sweeps

Seeds 0 to 39,999 at d16fb6e had no violation, and took 159 s on 20 workers.

| Exercised | Count |
|---|---|
| Bids acknowledged | 726,816 |
| Header answers judged | 22,754,204 |
| Deliveries held to 1 s | 60,592 |
| Answers held to agreement (with clocks out) | 256,695 (1,529) |
| Restarts held to 3 s | 3,682 |
| Repairs seen through | 7,178 |
| Roster changes | 4,000 |
| Slots waived for a lost disk with a slow clock | 222 |
| Stalled roster changes excused | 4 |

The three sweeps before it found 3 failures in 50,000 seeds, 4 in 82,086 and 1 in 30,000. The one after it found 1 in
30,000, a mistake in a check. Seeds 300,000 to 315,999 were clean just after db4c3a7, with bids held by a
quorum. Expect a million to find more.

## Removing rules

`mutants_test.go` takes out one rule at a time, through a build overlay. Seeds run from 0 until the named promise breaks for a
client. These are the first such seeds at 411ec5c.

| Rule removed | Breaks | First seed |
|---|---|---|
| A quorum has most voters of each region | P2 | 46 |
| A poll hears most voters of the region | P2 | 15 |
| Forwarding ignores tips | P2 | 197 |
| Forwarding ignores clocks | P2 | 98 |
| An acknowledgement needs a quorum of votes | P2 | 17 |
| An acknowledgement needs most regions to hold the bid | P1 | 6 |
| A vote expires | P2 | 1,430 |
| A poll counts from when it left | P2 | 33 |
| A pull counts from when it left | P2 | 24 |
| A reply carries every register | P2 | 0 |
| Freshness moves only after the merge | P2 | 4 |
| A deadline outranks the reveal time | P2 | 2 |
| A step inherits the deadlines of those it replaces | P2 | 26 |
| Every start is a recovery | P2 | 0 |
| Recovery waits out old votes | P2 | 263 |
| A region has more than one holder (at db4c3a7) | P4 | 217 |
| A large region has more than two holders (at db4c3a7) | P4 | 1,573 |
| A release needs a claim | P6 | 4 |
| A claim needs a quorum | P6 | 4 |
| A recovering voter grants no claim | P6 | 51 |
| Recovery restores claims | P6 | 1,256 |
| A parent that may be abandoned is not served | P3 | 4,169 |
| A roster refuses the slots that it may have handed over | P2 | 2,569 |
| A handover needs a quorum of pledges | One roster | 4,429 |
| Gossip carries the pact | P2 | 9 |

Two mutants at first survived 10,000 seeds. "A poll counts from when it left" needed links that are steadily late, which
no fault made, and its substitution was partly undone by a guard beside it. "Recovery restores claims" needed a proposer who
sends a block to each side of a partition, and a voter that restarts between them. Both are now in every sweep.

Two rules of roster changes also survive 10,000 seeds: that an earlier proposal is carried on, and that a pact survives a
cold start. They are left out of the table, and `node/handover_test.go` covers them.

## Scale

`simulate kestrel` at 411ec5c: eight bursts of 5,000 tight bids, Kestrel's links with 2 ms jitter and 0.5% loss, and seven
voters a region. Uploads take 3 to 6 ms and syncs up to 3 ms. Computing takes no time, and payloads are never lost.
Messages are those sent per second in the burst, before any packing into datagrams.

| Relays | Bid-to-everywhere p50 | p99 | Agreement in 80 polls | Voter, mean (busiest) | Follower, mean (busiest) |
|---|---|---|---|---|---|
| 40 | 149 ms | 163 ms | 1.000 | 1,688 (2,200) | 317 (348) |
| 40, at 3% loss | 150 ms | 162 ms | 1.000 | 1,664 (2,201) | 321 (371) |
| 200 | 151 ms | 163 ms | 1.000 | 2,166 (2,925) | 126 (178) |
| 1,000 | 150 ms | 162 ms | 1.000 | 3,075 (4,116) | 169 (618) |

Voters at 1,000 relays are over the target of 3,000 a second. Pushes to followers are about 820 of that. The gate's replies to
waiting relays also grow with the region, and fall on one voter a slot.
