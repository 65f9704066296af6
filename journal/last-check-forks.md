# The last check: Izar and the change-over

A tester (a model) that wrote none of this ran unchanged relays as separate processes, on builds from 78d699c4 to 4483b0f2 and on v0.6.1's own binary. No real beacon node, simulator or proposer was run.

**Within the promises' conditions, no bid or stake was lost, no header was wrong, and no leaf signed twice.** It found one stall, which is fixed, one wrong figure, some refusals, and one step of the manual that could cost a sale.

## The promises

- P1 to P10, of which the brief names P1 to P5.
- Only a firm, staked bid that has passed is gossiped, and no more of them than gossip allows.
- The stake owes nothing that a payload did not repay, but for one bid after each miss, and then it stops.
- `statement`, `status` and the delivered rows agree with the chain.
- In Izar every slot after the first epoch sells, but for two after most voters restart.
- A change-over keeps all data, delivers a header that is out, and lets a late operator finish. A rolling upgrade misses no slot.

## What ran

The devnet's clients and chain made the record, beside a script that ran the operators' commands. A checker of the tester's own read it, and caught each of ten altered records.
Networks had five or ten relays, and bursts of 100 to 600 bids a second. Up to five shared six cores. Every bid is staked unless it is pledged. A fault counts once for each relay.

| Cell | Bids | Runs | Faults | Bids sent | Read back | Gossiped | Leaves | Envelopes within 1 s |
|---|---|---|---|---|---|---|---|---|
| `izar-fork` on six new seeds, `izar-blackout` | Firm | 7 | 41 | 3,508 | 1,722 | 470 | 466 | 52 of 52 |
| Into Izar, with a fault in every slot | Replaceable, pledged | 3 | 100 | 13,428 | 1,467 | 568 | 663 | 44 of 45 |
| Most relays killed, paused or cut off at once | Firm, replaceable | 4 | 95 | 11,056 | 3,151 | 1,083 | 1,239 | 81 of 82 |
| Clocks up to 13 s out, with restarts | Firm, replaceable | 3 | 107 | 8,236 | 2,354 | 622 | 648 | 41 of 44 |
| Three to five disks restored, or two wiped | Replaceable | 3 | 48 | 8,226 | 1,272 | 594 | 595 | 38 of 40 |
| New voters by approval, moved seats, an expulsion | Firm, replaceable | 4 | 73 | 10,474 | 1,902 | 1,141 | 1,379 | 85 of 86 |
| Withheld payloads, rolling restarts | Firm, replaceable | 4 | 41 | 6,494 | 2,738 | 544 | 595 | 45 of 45 |
| Change-over, at once and in turns | All three | 5 | 93 | 9,644 | 2,791 | 335 | | 49 of 50 |
| The same in Fulu, with the stake stopped, as seats move | Replaceable, pledged | 3 | 68 | 6,637 | 2,211 | 173 | | 31 of 31 |
| The same, and then through Heze into Izar | Replaceable | 2 | 34 | 4,450 | 1,142 | 225 | 148 | 21 of 21 |
| Change-over, with other clients, chain and checker, and v0.6.1's gateways | All three at once | 6 | 1,050 | 33,081 | 7,322 | 148 | | 70 of 72 |

The last row also checked 99,774 answers to proposers, with 798 offers on collateral. Nothing is pledged in Izar: a block that pays its proposer got `payment_not_counted`, 2,400 times.

One fixed case left four bids in v0.6.1's open auction: a replaced one, its replacement, a failed pledge, and a pledge with no verdict. The new relays served only the replacement, kept the collateral on hold, and delivered the old relays' header in 135 ms.

At de95ddbd that case passed again, and two more runs with moving seats lost nothing. The table leaves them out.

## Finds

| Find | State |
|---|---|
| [The change-over waited for ever](bugs/change-over-stranded.md) if a disk was lost part way | Fixed |
| A rolling restart left a slot with no gossiped bid, four times of four, in Gloas and Izar. A relay is ready at once, but takes no turn for a slot and a half | The manual now says to wait two slots, and then every slot sold. `tollgate status` still succeeds before that, which is [G9](bugs/g9-no-turn-after-a-restart.md) |
| A wiped relay's `status` and metrics give the takings as 0, or too low, until the next auction opens. It audits each auction once, and did so before its tables were refilled. Nothing wrong was stored | [Fixed](bugs/false-takings.md#a-wiped-relay-gave-too-low-a-figure): it says that it has yet to count them |
| With no fault, 4 to 7% of headers were late or refused while staked bids overloaded the simulators: ten relays, 150 bids a second, and room for four blocks of 250 ms. It showed in four runs of four on one seed, and not on two other seeds, though one of those failed P1 by a rule that was not read. With more room, with quick simulators, and on v0.6.1, one run each passed | [Fixed](bugs/late-second-opinion.md), but for P1 |
| The devnet recorded a group's change of release only once its slowest relay was back, and so charged P1 for five sound acknowledgements | Fixed |

## What failed outside the promises

- With every clock wrong, two blocks that had taken a gossiped bid got no envelope, and one's was late. So did two get none when four voters of five were restored just after the gossip. **Each miss can cost the stake one bid.**
- Restoring four, and then all five, voters from copies a slot old lost 30 bids that were acknowledged since. For 29 every disk was older than the bid. The other's copies were not located.
- While the releases are split, the larger side may have no region to spare. A pause made one envelope late, and a wipe lost one. Another was missing or late in the last row, which its checker puts down to no steady quorum or an invalid block.
- A seventh run of the last row wiped three voters that could not be refilled meanwhile. The network then waited for `recover --lost-disks`, and the run gave no verdict.

The harness was changed twice. Its faults now leave one release a quorum, and its operator answers a request for `recover`, for want of which one run stopped selling. The table includes the runs before both.

## Izar's plan, line by line

| Line | Seen on running relays |
|---|---|
| A simulator with five lists | Yes. Blocks with no registrations sold, and the rest were refused with the reason |
| The key: progress, resuming, registration, `status`, `doctor` | Yes, at height 18. Another contract address was not tried |
| A proposer that reorgs a late block; type `0x06`; an unknown type and its alert | Only in the project's own end-to-end tests, which passed |
| No leaf signs twice | Yes, for 5,733 leaves. Clones were not tried |
| Envelopes within 1 s, and the leaves left | Yes, but see the leads |
| Proposers' requests refused by name | Yes, for bids and registrations |
| Firm from a time | Yes, by a gateway's flag and by a listing. Only the later bid was gossiped |
| Shorter slots | Yes, from 6 s to 4 s |
| `izar-fork` sells every slot allowed | Yes, 9 of 9 on five seeds. One had late headers while `osprey` took the machine. The sixth had the simulator with five lists |
| 99% of the best value in `osprey` | **No: 98.83%,** in one slot of one run |
| Encodings against the specs; the two other reports | Not checked |

Of the 1.17 points lost in `osprey`, 0.68 are the bid's path until its turn, 0.35 the scripted 100 ms of gossip, and 0.13 the gap since the last turn. So no spacing of turns reaches 99%, and a shorter path must.
The devnet printed 76.19% for that run. Its first slot came less than a slot and a half after the relays had started, and had no bid until 177 ms.

## Leads

- Three envelopes in Izar took 1.0 to 2.1 s just after a restart or a cut. Two coincide with a run that took the whole machine. The third was on a bare quorum whose acknowledgements also took over a second. Its seed was played again with fewer networks beside it, and no envelope was late. In Gloas one slot's answers to a signed block also took over a second, during such a run.
- Thirteen runs failed the devnet's rule on timely bids, and eight its rule on headers within 200 ms. Simulators of 250 ms with too little room, a busy machine, lost preferences (C15) and the refusals above explain those that were read. Not all were traced.
- Not tried: a key that runs out, clones that peers can reach, a power cut, v0.6.0, and payloads of mainnet's size.
