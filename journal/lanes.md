# Bids that can be replaced

**The problem.** Every other relay whose rules we could read lets a builder lower its bid, and rbuilder asks for that on each one. A max-register cannot fall, so builders had to bid less here.

## The design

Each builder has a lane on each slot and parent: the same staircase, ordered by sequence. Firm bids keep their register, and are the floor. A cut is a step with no bid.

| Question | Choice | What lost |
|---|---|---|
| How do relays agree while values fall? | A voter echoes its overall winner, or none. The proof treats each moment alone, so it never needed echoes to rise | An echo for each lane, which would put every lane's history in every reply. Not built |
| When is a replacement answered? | Once a quorum has voted for a step at or past its sequence | At once, if the relay knows of no earlier bid. One may be waiting unread at another relay, and be stored later |
| How does a relay know that a date's winner was not replaced? | By freshness, or because every quorum has a voter that echoes it | Freshness alone. A relay may be 300 ms stale, so each cut's deadline could pass before its stamp, and the dates between would be refused. Not measured |
| Whose lanes? | A slot and parent's | An auction's. An unread trace names no attributes, so its cut could go to the wrong one |
| One bid with two sequences? | Attempts and votes go by a hash of ID and sequence | The ID alone, by which a vote for the old step would count for the new |
| Who withdraws a banned builder's bid? | Every voter, with a cut one above its sequence | A cut at the highest sequence, which a reinstated builder could not pass |

A builder that bids on two beacon roots with one parent hash therefore has one bid between them.

## When to cut

A model with fixed delays left 79% of `mixed`'s burst with no bid if each replacement was cut for at once, and 0.3% if it had 100 ms. The real protocol gives it 150 ms, since a cut then takes about 120.

That was not enough. In the simulator, eight slots of `mixed` had no bid for 22% of their bursts. The model's payloads always took 35 ms. Real ones can take 300 ms and more to be everywhere,
and in this traffic nearly every bid is lowered within a few milliseconds. Such a bid cannot both be served and be gone in 320 ms.

Each cell is the share of the burst with no bid, and the p99 for a lowered bid to be gone. They are single slots of `replacing` with seed 1 on 40 simulated relays, with the steady phase cut to 1.5 s.

| Rule where there is no floor, and the builder is within 2% of the bid | Slot 3: small blocks | Slot 6: 390 KB | Slot 8: 630 KB, at one busy relay a region |
|---|---|---|---|
| Cut after 150 ms | 1.4%, 269 ms | 2.1%, 275 ms | 68%, 271 ms |
| Not before it is stored | 0%, 275 ms | 0.05%, 376 ms | 27%, 569 ms |
| Nor if it is visible 230 ms after it was lowered | not run | 0%, 480 ms | 0%, 536 ms |

A proposer with no bid loses the slot, and so does a builder that still offers nearly as much. So such slots keep their bid, and miss the 320 ms. A larger fall is always cut for after 150 ms.
The last rule came first. [Making way](making-way.md) has taken its place, and has today's figures.

## Figures before making way

Bid-to-everywhere needs a wider meaning when the top falls, which `lab/leaders` gives. These simulated runs had the first rule above.

| Traffic | Firm bids: p50, p99 | Replaceable | Lowered bid gone, p99 | No bid | Uploads a slot |
|---|---|---|---|---|---|
| `osprey`, 4 slots | 277, 391 ms | 293, 472 ms | 282 ms | 0% | 354 and 454 |
| `mixed`, 8 slots | 194, 453 ms | 212, 1,197 ms | 285 ms | 22% | 452 and 713 |

With the last rule, slot 8 took 370 and 517 ms, beside 303 and 400 ms with firm bids. So the median is usually within 20 ms of firm bids', and the p99 is not.
The runner-up's uploads share the region's window with the leader's, which is the likely cause. Storing the runner-up less often has not been tried.

The simulated figures are from before the scheduler measured its window. These are from after, on five running relays that shared five cores with the load: one run each of five 6 s slots, with seed 1 and a steady phase of 0.7 s.

| Scenario | Bid to everywhere: p50, p99 | Lowered bid gone | No bid | Winner changed | Violations |
|---|---|---|---|---|---|
| `mixed` | 162, 455 ms | | | | 0 |
| `replacing` | 159, 437 ms | 176, 733 ms | 3.0% | 3 of 5 | 0 |
| `replacing` with random faults | 168, 394 ms | 184, 533 ms | 3.2% | 3 of 5 | 0 |

So those runs miss both the 320 ms and the 0.5%. A run of `replacing-osprey` there was void, as the load fell 6 s behind, and it broke P1's rules on progress.

About 4,100 fresh seeds with replaceable bids broke P7 in none. Three answers were excused for wrong network time, before old dates stopped counting as proof. Two seeds failed other checks, for [dropped terms](bugs/n-dropped-terms.md) and [a burst of notices](bugs/n20-burst-of-notices.md).

[Many builders](many-builders.md) has how lanes are kept and gossiped now.

## Not built

- Gossip that names lanes' steps. A reply carries the whole header of each lane's top that its asker lacked. With 18 to 20 builders on five running relays, replies of over a packet had 8.7 KB at the median and up to 25.6 KB, where firm bids' had 2.5 and 4.7.
  A voter had 3,061 gossip packets a second, against 190. Past 21 KB a reply goes as bulk, which a relay that is short of CPU reads last. A name alone will not do at this level, since an asker that lacks its bid would still count itself fresh.
- A replaceable bid that two other builders beat waits 1 s, and is then dropped. Other relays keep it for the slot.
- A proposer's bid stream has no message that takes a bid back. If none is left at its last moment, it closes with `replaced`.
- Before Gloas a signed block does not state its value. If one block was served at two values, its delivered row has the higher, even if that was replaced.
