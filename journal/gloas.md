# Gloas

At 3e12890 a relay refused every bid from Gloas's first slot, while its status stayed 200. The fork removes blinded blocks, and only a
builder that is registered on chain can sign a bid or reveal a payload. The network now acts as one such builder.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Who pays the proposer | The block, stated as `execution_payment`. It needs no capital, and a served bid is no debt. | `value`, which every proposer counts. But the protocol takes it from the stake even with no payload, so one outage or one builder's invalid block would cost the co-op the bid. |
| Who holds the key | Every relay. An envelope covers the block's root, so nobody can sign it ahead. | A threshold key, which would add a round between regions to each bid and envelope. It was not built. |
| What the core learns | When attestations are due in a slot, and that a block may come by the chain. Auctions were already keyed by the parent's root. | A second delivery path. The claim, the search and the publishing rounds needed no change. |
| A parent without its payload | The node's last announcement for a slot and root abandons the other parent hash. | `head_v2` events, whose second report the spec only recommends, and which say nothing of what a proposer builds on. |
| No preferences heard | The slot takes no bids. | The old registration. A stale fee recipient would let a bid win that the proposer must discard. |
| Several caps for a slot | The highest counts. The cap is not signed, so a replayed auth could otherwise lower a bid to nothing. | The latest, which also needs an order that all relays agree on. |
| The submission | reth's V6, with Fulu's trace. The block hash commits to the parent's root, which tells the auction. | helix's trace with `parent_block_root`, which would change what every builder signs. |

## What the checks found

- **go-eth2-client v0.30.1 hashes the request auth as a progressive container.** Every Go test passed, since the relay and the test proposer shared
  the mistake. Lodestar's first request got 401. The spec has a plain container, so `chain/builderapi` has its own. The Lodestar test then
  gained a block with one of nearly every operation, and those roots agree.
- **A plain transfer can now fail.** Paying an empty account costs 183,600 gas of state on top (go-ethereum v1.17.10), and the block stays valid
  without it. "Such a block pays or is invalid" would have become false, so the check now wants that gas.
- **The first devnet runs passed without testing the new path.** No slot's line said that its block was seen on the chain, though a quarter should
  have. The proposer's hook had been read before the chain existed. With it mended, the checker convicted relays for closing an auction that
  no client had closed, since it knew only of blocks sent to relays.
- **`faults` had no evidence for P5.** In 4 s slots the last bid is served at 750 ms, before the bidding settles. Built-in scenarios now get a third more slot in Gloas.
- **Every relay sees the block at once.** At 1,000 relays, fetching 1.5 MB for each would queue 1.5 GB behind a dozen holders. Followers now
  wait 400 ms for news of success. That is arithmetic: Gloas has not been run with more than 40 relays.

## Access lists

The aim was a headline within 10% of Fulu's at equal size. These are medians of three runs of `kestrel`, with 40 relays on an idle 32-core machine, 8 s slots and 500 Mbit/s interfaces:

| Access list | Fulu p50 / p99, ms | Gloas | Change |
|---|---|---|---|
| 30 KB | 191 / 254 | 186 / 232 | None that the runs can show |
| 500 KB | 234 / 326 | 315 / 530 | 35% and 63% slower |

The first guess was that Keccak would matter, since one list is one serial hash. It runs beside the transactions' checks, and 500 KB adds about 1 ms.
The cost is in bytes. The same 500 KB of transactions change by 2 to 10% from bid to bid, while the list is one piece and always new, so traffic between regions doubles.

Cutting the list at its accounts would let unchanged ones be skipped. Each entry holds the positions of the transactions that touched it,
so the gain depends on how often real builders reorder, and the synthetic lists here cannot tell. It was not built then.
[Access lists](access-lists.md) has what was built later, and why this diagnosis was mostly wrong.

## Two beacon roots on one parent hash

A beacon block whose payload is late or withheld stands on the same execution hash as its parent, so both can be live for the next slot. The network
serves the root that a quorum last announced. A proposer on the other root got `unknown_parent` if the served auction had a bid, and 204 if not.

The refusal is safe: P3 forbids the other root's bid, and P2 allows a refusal. The 204 was a wrong answer. It says that there is no bid, when bids
on the requested root may have been saved before the nodes changed their minds. The root is now compared with the served auction's, whether or not that has a bid.

| Option | Why not |
|---|---|
| Refuse whenever a second root is known | It also refuses the proposer on the served root, with a false reason |
| Serve the requested root's auction | Only a quorum's announcement vouches for attributes, and relays cannot agree on what a quorum once announced. Its bids also stop when the nodes move on |
| Keep both auctions open | A trace names no root, so while one auction is empty no bid is ever beaten, and all must be uploaded ([attributes](attributes.md#when-a-bid-is-outbid)) |

These were judged on paper. The last becomes cheap if builders' traces gain the root, as helix's have.
