# The last check of the bid path

A tester (a model) that wrote none of the system ran it under load and faults, and judged what clients got with a checker that shares no code with `lab/check`. The harness is not in this repository.
Relays and gateways ran unchanged, as separate processes on loopback, over links of 40 to 180 ms. Beacon nodes and simulators were mocks. Runs had about three cores each on a busy machine, and 6 s slots.
The first runs were of 78d699c4, and the last in the table of 0d679bd9. Two more passed at 1083eb5e.

**No acknowledged bid was lost, no date had two winners, and no header was stale or replaced.** One wrong answer was found and fixed, and one missing record is open.

## The promises

| Promise | How the record was held to it |
|---|---|
| P1: an acknowledged bid is never lost | Each saved or stored bid is read back byte for byte at the end, and a sample during the faults. It had passed a simulator before its answer |
| P2: a header is at most 400 ms stale, and a relay that is cut off refuses | Every answer against every bid saved 400 ms before, and against the cuts |
| P3: the parent is the one asked for | Each signed bid is rebuilt and verified. None is on a parent that beacon nodes had left |
| P4: the exact payload within 1 s | The first envelope at a beacon node, with its blobs, unless the block was invalid or no quorum was steady |
| P5: one winner for a date | Each dated, delayed and streamed request goes to every relay |
| P6: no envelope before its slot, or for another block | Every envelope that any beacon node got |
| P7: a replaced bid is gone in 400 ms, and a stored one is served until then | Every answer against every replacement |
| P8: a proposer's terms are kept | One set of terms that may bind the slot explains all its answers |
| P9: only collateral skips the simulator, a failed bid is gone in 400 ms, and one block at most is lost | The simulators' verdicts against every offer and sale |
| Stake is bid only once two regions have passed the block | The same, in the later runs: 66,722 offers |
| Refusals, verdicts, top bids, gossip and the data API are true | Each against what was sent |

P10, and the brief's 200 ms, were not checked. The checker caught all 26 alterations of a true record.

## What was run

Each Gloas run mixes firm, replaceable, pledged and staked bids, with reorgs and changes of terms. A run counts in one row, though many mix the rows.
Faults are counted for each process struck: kills, pauses, reboots, wipes, cuts of one or both ways, slow links, bad disks, and stalled beacon nodes and simulators.

| Gloas | Runs | Faults | Read back | Of those, replaceable | And staked | Offers on collateral | Dates compared | Slots sold |
|---|---|---|---|---|---|---|---|---|
| Twins | 10 | 1,054 | 15,804 | 10,949 | 7,569 | 2,716 | 11,856 | 171 of 175 |
| Bursts of large blocks with blobs | 6 | 519 | 1,721 | 877 | 702 | 958 | 5,125 | 73 of 79 |
| Wrong clocks | 10 | 1,022 | 18,461 | 12,596 | 8,598 | 3,420 | 13,591 | 199 of 212 |
| Torn checkpoints, under 100 or 300 replacing builders | 2 | 259 | 3,460 | 2,820 | 1,604 | 940 | 2,431 | 35 of 40 |
| Roster changes and moving seats, mostly under 60 to 200 | 6 | 500 | 12,576 | 9,495 | 5,846 | 2,361 | 8,801 | 126 of 132 |
| None of those | 1 | 119 | 955 | | | 302 | 1,366 | 19 of 20 |

A bid is read back once for each relay that acknowledged it. Of the 623 sales, 611 had their envelope within 1 s. The rest were invalid, or had no steady quorum.

- **Twins** went to three regions by gateways, the Go client and raw streams. The streams' twins were late, missing, all marked to stand by, unmarked, withheld, aborted, spoilt in a transaction or a blob's proof, or differed in type, layout, sequence or pessimism. Each kind was sent over 2,700 times, and standbys acknowledged 5,510.
- **Bursts** had 60 or 100 bids in the last 500 ms, of 1.8 MB with 6 blobs or 4.8 MB with 21. That is far below the brief's rate.
- **Clocks** were put wrong 675 times, by 5 ms to an hour: one, two or most of them. With most wrong, 2,876 refusals came early and one envelope late, as the promises allow.
- **Checkpoints** were cut short, half written or given a wrong bit 251 times, also at every relay at once.
- **Rosters** took over 14 times by approval. In the two runs in which voters died and seats moved, no staked bid was refused for want of word on the stake, which is what 78d699c4 mends.
- **Fulu** had four runs of firm, replaceable and pledged twins from gateways, two with blocks of 1.5 MB and three with a wrong clock. All 787 saved bids were read back, 23,178 pairs of answers agreed, and all 60 valid payloads came within 1 s.

## Finds

| Find | Breaks | State |
|---|---|---|
| [A failed twin was served for 1.2 s after its builder was told](bugs/failed-twin.md) | P9 | Fixed in 4483b0f2 |
| [A served bid is missing from the received bids](bugs/t15-unlisted-winner.md) | The data API's list | Open, as T15 |
| A follower takes the wrong clock of a voter that has just restarted. For about 300 ms it gives a false `too_late` or `auction_closed`: 10 answers in two runs. In a third, a voter did so twice as its own clock stepped | Nothing in the exact conditions, which excuse a wrong clock for a second after a restart | [Fixed for followers](bugs/follower-takes-a-guess.md) |

Four early runs failed for faults of the new checker, whose rules were then corrected. [A second tester](last-check.md) has read these three corrections.

- A stream's bid with both a sequence and the standby flag is `malformed`, as the format says. Its message misleads, since it blames the trace's length.
- A block with a spoilt transaction may get `wrong_attributes` or `unknown_parent`, since its hash fits no root.
- A block that is signed in both layouts has two received rows.

## Leads

- A follower that takes a wrong clock in that way might release a payload before its slot. Two runs with early blocks showed none.
- A pledge at one relay just as its builder's first collateral is lodged, and a failure at another.
- Not run: one block from two builders or at two values, blobs sent ahead, deltas from a raw stream, simulators that disagree, power cuts that drop writes, Heze, and over ten relays.
