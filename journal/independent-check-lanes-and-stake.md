# An independent check of lanes, second opinions, recall, repair and the codec

A tester (a model) that wrote none of the changes since 2e1bacef read them, and ran them together. It found no lost bid and no wrong answer.

## Found and fixed

| Find | How |
|---|---|
| The block that a relay has built could [cost a proposer its slot](bugs/c15-lost-preferences.md), if the two share a node | The clients' source. No real node was run |
| A [read-back failed](large-read-backs.md) if its holder died while others were being read | Reading, then running relays |
| A peer's date that named a region outside the roster made a relay panic. No honest relay sends one | `FuzzMessages`, whose corpus now has it |

## Runs

All had replacing builders and Gloas. All but the last had collateral and invalid pledges, and those marked had a stake. The devnet's checker judged them, last at a40e732c.

| Faults | Relays | Stake | Result |
|---|---|---|---|
| Every kind at random, 24 and 22 slots | 5 | Yes | Passed |
| Three regions or more killed in each burst, 400 builders | 10 | | Passed twice. A void run on shared cores broke the rules of time and of best bids |
| A change-over from v0.6.1 | 5 | Yes | Passed twice |
| Wipes while another voter is frozen, and two at once | 5 | Yes | Passed twice |
| Two voters dead for good, seats moving, and two more killed in six bursts | 10 | Yes | 4.0 and 4.5% of headers were refused or took over 200 ms, and 5.6% at 2e1bacef. All else held |
| Simulators of 300 ms in four regions, over their capacity | 5 | Yes | 8 of 8 slots sold, and 6 at 2e1bacef. Both refused best bids. With random faults on 15 relays, 13 of 14 were sold, and 1.4% of headers were late |
| 3,000 builders, with kills, a cut and a wipe | 5 | | Passed, but gave no evidence of P1, P2 or P5 |

Of the earlier testers' 197 cases, 191 passed at f17dd889. Four fail in the same way at 2e1bacef, since they [need their copies](check-review.md), and `grandine-forgotten` breaks by design.
`deposits` failed while devnets shared its cores. Alone, it passed twice on each build. The `chaos` of promises, which has a checker of its own, passed with seed 2.

The codec agreed with the reflecting one through four minutes of fuzzing, with pointer checks on. In 600 batches of signatures, among them swapped, negated and infinite ones, a batch passed only if each did alone.

## Leads

- **The checker can miss a move of seats.** It needs samples from a quorum of the former voters. One was killed about 2 s after a move had been chosen, and 592 later answers were then called violations of P1 and P2. The relays' logs showed the move. The checker was not changed.
- A reply of many ceilings and no lane has no `Written`, so its asker's next pulls may be ignored for 300 ms. This was only read.
- A torn checkpoint was only fuzzed, and not aimed at in a running relay. No roster was changed by command.
