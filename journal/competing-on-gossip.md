# Competing on gossip

Most proposers list no builder, and in Izar none can. They take the best gossiped bid that has reached them as they choose.

## When the turns come

The eight turns all came before the slot, the last 100 ms before. A client on defaults chooses as the slot starts, but one that lists builders waits up to 500 ms for them, and some wait longer. Gossip takes bids throughout.
So the first three turns still serve the slot's start, and the next five are spread over the 500 ms after it. A larger stake buys eight more. A stake with one bid is as before, since that must reach even a far proposer.

The devnet's figure takes every moment of a slot's first 600 ms, with 100 ms for gossip. It compares the proposer's best with the best that any builder had sent by that moment, which is stricter than the 250 ms that a header's figure allows.
In `osprey` the price rises 1% in 250 ms. So 99% needs a bid's path, gossip's 100 ms and half the gap between turns to add up to less than that.

Gossip needs no agreement on a winner, so a turn now takes the best bid that is stored, and does not wait until that is visible.

One run each of `osprey`, seed 1, four slots with no reorg, with 40 relays on one busy machine. A stake of 10 ETH has 10 or 11 turns, and one of 20 has all 16.

| Build | Stake | Bid to everywhere, p50 | The bid's age, p50 | Share | At the slot's start | Against the best of 250 ms before |
|---|---|---|---|---|---|---|
| The old turns | 10 | 202 ms | 594 ms | 97.72% | 98.58% | 98.64% |
| The new turns | 10 | 205 | 363 | 98.62% | 98.71% | 99.55% |
| And the best stored bid | 10 | 190 | 304 | 79.82% | 74.28% | 80.57% |
| The same | 20 | 188 | 289 | 98.92% | 98.95% | 99.84% |

**The target of 99% is missed.** In the third run one slot had no bid for most of the time. That was probably the first, since a relay takes no turn for a slot and a half after it starts, but its history was not kept.
The first build of the new turns got 97.66%, in a run so starved that bids took 355 ms to be everywhere.

No real node has gossiped a bid, so the 100 ms is the scripted chain's guess.

## Signing ahead

In Izar each turn starts 30 ms early. Signing every new winner during the 100 ms before a turn would make the bid about 20 ms fresher, by our estimate, for about four times the leaves and CPU at the burst's peak. It was not built.
A signature that outlasts its winner's freshness is not sent, and is reused if that bid still wins at the next look.

## Firm from a time

rbuilder's bids are replaceable, and a gossiped bid cannot be withdrawn. A builder now names a time before the slot from which its bids are firm.

| Who applies it | Why not |
|---|---|
| The relay that gossips, to the builder's standing bid | P7 would gain a condition, and a lowering could be answered while another relay gossips the old bid |
| The entry relay, as a bid arrives | A bid that was held up on its way would come back as firm, after its replacement had been answered |
| **The gateway, as a bid arrives** | Chosen. A listing reaches it in the stream's terms, and the core is unchanged |

The cost is that the last replaceable bid is never gossiped, so a builder must bid again after its time. A gateway knew only the forks' slots, so the terms now also give genesis and the slot's length.
