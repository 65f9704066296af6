# What users lose under random faults

**Problem.** The checker passes a run whose answers are right, however few there are. The targets are to sell 99.9% of 2,000 slots under faults that leave a quorum, and to refuse under 0.5% of the majority side's header requests.

## On running relays

Each run was `tollgate devnet --scenario experiments/scenarios/selling-light.toml` with a new seed: five relays, about eleven small bids a slot, and up to two regions impaired at once.
Two networks shared two cores. One run had 50 slots of 6 s, and a few more bids. A slot is left out if no bid was sent on its parent 250 ms before the request.

| Commit | Runs | Slots sold | Of the best value | Headers refused | Runs that broke a rule |
|---|---|---|---|---|---|
| 183905d4 | 8 | 744 of 745 | 99.70% | 11 of 18,690 | 4 |
| 93c7f41f with the fixes | 4 | 399 of 399 | 99.82% | 8 of 10,020 | 0 |
| ffa53d21 | 3 | 297 of 297 | 99.94% | 0 of 7,476 | 0 |
| 3a78e074 | 5 | 494 of 495 | 99.71% | 6 of 12,674 | 1 |
| 96b94ac1 | 1 | 74 of 74 | 99.93% | 0 of 1,945 | 1 |
| **All** | 21 | 2,008 of 2,010 | 99.77% | 25 of 50,805 | 6 |

Both unsold slots had a reorg in their last 300 ms. The proposer was truly told "no bid", since the first bids on the new parent took about 400 ms to save.

| Slot | Cause | Outcome |
|---|---|---|
| The first | The new auction read a quorum for preferences that could not change. A near region was also losing 14% of its packets | Fixed. Bids in a reorg's first 100 ms took 274 ms at the median, and now take 185, over 20 bids each |
| The second | One of the three nearest regions had a slow disk, and another was stopping. The times suggest that no [spare](spare-region.md) was sent | Fixed in the simulator. A slow region no longer counts as the spare |

| Refusal | Cause |
|---|---|
| `too_late` | A probe came within 200 ms of the last call, and the relay's answer passed it. Short slots make that likelier |
| A better bid had fallen due, or no quorum | The relay itself was starved, or its own links were 65 to 100 ms longer and lossy |
| The date was not proved | A region was cut off just before it, and every other relay refused ([R13](bugs/r13-tied-words.md)) |

The lab's proposer asks again when it is refused. In 2 of 3,056 rounds of probes no relay answered the date, so one that asks only once would lose about that share of slots more.

Every broken rule was P4's second. In five runs one slot's deliveries took 1.0 to 1.6 s. A relay or the other network had just started each time, so want of CPU is likely, but not proved.
In the sixth, a wiped relay whose syncs took 300 ms needed 3.7 s to open, and the checker allows 3.

**What failed.** A first try put two five-relay networks and `selling`'s fifteen relays on the two cores. The large one had not formed after a minute, the others sold 10 of 12 slots, and it was stopped.
Three light networks then sold 150 of 150 slots, but refused 64 of 4,528 headers, often with no fault in force. All three runs broke rules of speed, and two were void. Fifteen real relays have not been counted.

## A second count

The same scenario played 29 runs of 100 slots, with 5,579 faults. Two or three networks shared three cores, and tests shared them too during the first three rows.

| Commit | Runs | Sold, of slots with a timely bid | Sold, of all | Of the best value | Headers refused | Runs that broke a rule |
|---|---|---|---|---|---|---|
| 86bbd86d | 6 | 596 of 596 | 597 of 600 | 99.91% | 0 of 15,169 | 0 |
| 0b9bbf3d with the spare's fix | 2 | 198 of 198 | 199 of 200 | 99.87% | 1 of 5,058 | 0 |
| a836cd49 | 3 | 299 of 299 | 299 of 300 | 99.96% | 6 of 7,545 | 1 |
| 85ab1483 | 12 | 1,192 of 1,192 | 1,197 of 1,200 | 99.95% | 3 of 30,613 | 0 |
| cf49b292 | 6 | 593 of 593 | 595 of 600 | 99.92% | 4 of 15,246 | 0 |
| **All** | 29 | 2,878 of 2,878 | 2,887 of 2,900 | 99.93% | 14 of 73,631 | 1 |

So the target is met for slots with a timely bid, and missed, at 99.55%, if every slot counts. Losses are too rare here to show what the spare's fix gains.

All 13 unsold slots had a reorg in their last 240 ms, and the proposer was truly told "no bid". In two, no bid on the new parent had been sent yet. In the rest the first was sent 64 to 219 ms before the request, and none was saved by then.
The links alone need 111 to 151 ms. A relay could hold such a request for the auction's first bid. That was not tried, since it changes what a date means.

Nine of the refusals came from a relay whose own clock, disk, link or feed was impaired. Of the other five, three were `too_late`, and two were not traced.

The broken rule was P4's second, by 16 ms, in slot 63 of seed 488315112. us-east was losing 11% of its packets, and the cores were also running the simulator's tests and a fourth network. Neither is proved to be the cause.

## Late deliveries

At 89681edb, seeds 874906503 and 914801994 played 75 slots each, with only kills, wipes, corruptions and restarts: 215 faults in all.

| Cores | Deliveries | Slowest | Rules broken |
|---|---|---|---|
| Three for each network | 255 | 494 ms | None |
| One for both | 283 | 165 took over a second, or failed | P1's, P4's and P5's rules of speed |

So a restart alone made no delivery late, and want of CPU does. A relay has used 260 ms of CPU by the time that it is ready, and 8% of a core when idle. The start on a slow disk was not tried again.

## In the simulator

`simulate --seeds 2000000001000:2000000001100` draws the same faults, for 5 and 20 relays in turn. At 3a78e074 it sold 2,000 of 2,000 slots, and refused 78 of 195,844 headers, in 9 minutes of one core.
Its reorgs come at least 600 ms before the slot, so it cannot show the two losses above.
