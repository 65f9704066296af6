# Moving the stake, refilling it, and fork day

**The problem.** A tester (a model) ran a co-op across the Gloas fork. A removed member kept the key that spends the stake. 11 ETH ran dry in two minutes, with the first warning as refusals began.
The fork took edits and restarts at five companies, and nine slots went unsold.

## What the chain does

Read in consensus-specs 96c24f0bf, beacon-APIs 03779f5 and EIP-8282. Each fact decided something.

| Fact | Consequence |
|---|---|
| An exit is dropped without a word while the builder has a pending payment | Move first, then exit. `builder-exit` reads both lists of debts, and is run until the chain says `exited` |
| So whoever has the key can put off the exit by winning bids | A move bounds the loss at the old stake, and cannot prevent it. Hence a small stake that is refilled often |
| A top-up's signature is not checked | The refill needs no builder's key. But such a deposit is lost if the builder is not there, so it needs an active one |
| The first deposit fixes the owner | A key that is shared before the fork lets a member deposit first. So a first deposit is 1 ETH, and the rest follows once the chain shows the owner. That takes a slot of a two-epoch wait |
| A builder turns active as an epoch is processed | No state that a node serves shows it until that epoch's first block. So the first slot is [sold on the fork choice's word](#the-first-slot) |

## The first slot

Sales used to begin a slot late. A builder is active if its deposit's epoch is below the finalized one, and a block is judged after its epoch's start has been processed.

| Option | Verdict |
|---|---|
| Bid from the epoch in which the deposit is normally final | No. If finality stalls, the bid is invalid, and a proposer that takes it loses its block |
| Ask for the state at the coming slot | Not built. The beacon API does not promise a state that is in the future |
| Work out finality from the state's participation | Not built. It needs the whole state, and repeats the consensus rules |
| **Read the parent's unrealized finalized epoch from the fork choice** | Chosen. It is that same computation, and relays already read this endpoint |

The field is in `extra_data`, so no standard demands it. The pull requests that added the endpoint to Prysm (16862) and Lodestar (9444) show it, and beacon-APIs 615 spells it with an s and may move it up a level. All three forms are read.
A relay whose nodes give none refuses that slot, as before. It decides for each parent, since a rival block may lack the votes. No real node was run.
The scripted chain had judged a bid by its parent's state, and now processes the epoch first.

## Keys

| Option | Why not, or why |
|---|---|
| The roster lists a spare, and relays hold both keys | The member to be expelled would have the spare's too |
| Relays send each other the key | A secret on the peer links, and in every follower's hands by default |
| **A folder of keys that a relay reads again, and the roster names the builder** | Chosen. Holding a key decides nothing, so a key can come at any time, and a move is an ordinary roster change |

A relay that stays approves a move only if it could sell as the new builder. A leaver or a joiner is not asked, but the old rule still holds: no bid is signed until a quorum has the key.

**P10.** Leaves are leased by slot, whatever the key, and a leaf's index follows from its slot. All of a relay's signers draw on its one keeper, so a move, or a move back, spends no leaf twice.
One consequence is left open: every key's life is counted from Izar's first slot, so a spare of the same height ends with the first key, 3.2 years on.

**The audit had two holes at a move.** It ignored a miss by the old builder in its last slots, so each move could lose one more bid. And it never read past the new builder's deposit, which dropped the old one's unsettled takings.
A block is now `Former` if the relay saw its builder agreed for that slot, or has a row for it. A miss goes unseen only if it has no row, and every relay that ran in its slot restarts before the next block.

Depositing through the validators' contract before the fork would gain the first two or three epochs. It is not offered: a deposit that the queue reaches before the fork is stuck for good.

## The runway

The pace is the higher of two means: over the audited blocks, and over the last eight slots without their dearest block. For the tester's case, of 0.5 ETH a slot from 11 ETH, worked out by hand:

| Pace | First warning, at 300 slots | One sale of 0.5 ETH amid small ones |
|---|---|---|
| The mean over about 100 slots | At the seventh sale, promising 171 slots where 12 are left | No alarm |
| The mean over eight slots | At the first | A page |
| **Both, less the dearest** | At the second, and right by the eighth | No alarm |

## The refill

It could have asked the relays which builder to fund. But anybody can make a builder with the co-op's withdrawal address and their own key, so one lying relay could steer the wallet.
Going by a file alone would feed the expelled member's builder after a move. So the file names the builder, and any relay can veto. A member can therefore stop refills, which the runway's alert then shows.

A relay reports a stray block for only about three epochs, so the command remembers it. Otherwise it would go back to feeding the thief.

A deposit is noted and synced before it is signed, and one nonce is in play at a time. A retry takes the same nonce and amount.

## Measured

Five relays in five regions on three cores of a busy machine, with slots of 6 s. These are single runs.

| Run | Result |
|---|---|
| `expel`, seed 1 | 10 of 10 slots sold, for 100.00% of the best bids. The roster took over four slots after the commands |
| The same in Izar, seed 2 | P10 held, and every slot sold but the fork's first, which has no preferences |
| `expel` with the leaver cut off, a voter killed in the last old slot and another wiped, seed 3 | 12 of 12 sold, and every promise held |
| `expel` with two relays a region, seed 4 | 10 of 10 sold |
| Fork day, in `e2e/money_test.go` | The builder's first active slot was sold, with no edit or restart |

go-ethereum's copies of both contracts take these transactions, and its simulated node mined a refill's, for 583,800 gas. No real beacon node has seen any.
