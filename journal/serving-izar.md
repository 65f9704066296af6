# Serving Izar and Bogotá

Both are drafts. This follows consensus-specs 96c24f0 (2026-12-31), beacon-APIs 03779f5 and EIPs 052f084. No real client has been run. [The leases](izar.md) are a decision of their own.

## Where a 40-byte key goes

Traces, duties, auctions, preferences and the ledger all have 48 bytes for a proposer, and several are stored formats.

| Option | Verdict |
|---|---|
| A key of either length everywhere | A new format for every store and message, and a longer trace than any builder sends |
| Keep the BLS key as the proposer's name | The state drops it, and a new validator never had one |
| **Eight zero bytes, and then the key** | Chosen. The spec names keys so in exits and withdrawals, and no BLS key begins with a zero. No format changes |

No spec says what a submission's `proposer_pubkey` is in Izar. Builders copy it from our duties, so they need know nothing of this.

A relay remembered a validator's key by its index. Every key changes at the fork, so one is now used only for a slot on its own side.

## Finding the builder

The roster has the builder's BLS key, which Izar's state lacks. Only `builder_pq_key_file` links the two.
Relays lend each other their audits of the stake, and an unknown builder gave an empty audit. So one relay with a wrong file could have told the others that there is no stake. In Izar that is now an error.

## Votes

A late block gets its envelope once most of a committee has voted for it. Before Izar we count heads. In Izar about 192 vote in a slot with 32 to 8,192 ETH each, and fork choice counts only the core, who are five in six.

| Option | Verdict |
|---|---|
| Heads | 8 of 12 members can have a quarter of the stake, as the test shows |
| The weight in the node's fork choice | A slot's votes count there only from the next slot on, which is too late |
| The core's stake | No merged call says who is in the core |
| Everybody's stake | With equal stakes, 50% can be 40% of the core |
| **Everybody's stake, less the lightest sixth's from both sides** | Chosen |

With equal stakes a majority then takes 58.3%, just under the 60% at which the stake pays, and the 80% becomes 83.3%. Leaving out a quarter would be safer against a large orbit, but needs 62.5%, so the stake could pay for an envelope that we held back.
It is an estimate. A slot's orbit is 32 give or take 5, and a heavy validator can wait there for a place in the core. It costs each node one more request a slot, as the votes begin.

The payload committee has 64 members and not 512. Left alone, no payload would ever have been confirmed after a gap in a stream.

## EIP-8560

The EIP ends its ban on attester slashings at Izar. The draft of Izar keeps it (consensus-specs #6135, 30 December). If we refused a block that the chain takes, the stake would pay for nothing.
We check the rule ourselves only because a node can miss it and still follow the chain. A node that is in Izar has whichever rule that fork ends up with, and no envelope leaves before a node holds the block. So our own check ends at Izar, which is right either way.

## Simulators

No EIP gives execution nodes a fork at Izar. Our check of a simulator's schedule would have demanded one, and so stopped every staked bid for good. The fork table now marks Izar as the consensus layer's alone.
Heze's two forms of a block became one rule: try the form that the node last took, and then the shortest that holds the block.

## Frame transactions

The block's trie holds an SSZ root in place of such a transaction, hashed with SHAKE256 in 40-byte chunks. No Go library does that. With a leanSPHINCS proof of 6,772 bytes it takes 0.22 ms on one core of a busy machine, once for each transaction.
Nothing tells a relay when Bogotá begins. Asking simulators would need a name for it in `eth_config`, which has none. So the type is taken from Heze on, and the simulator decides.

## Shorter slots

EIP-8198 was dropped from Heze, but its way of naming a fork's slot length is the only one there is. About 90 lines of the relay used one constant length.

| Option | Verdict |
|---|---|
| Restart at the fork, with a made-up genesis from which the new length counts | The core would not change. But every relay would restart at once, and times that are stored from genesis would shift |
| Make every use ask for a slot's length | Most are pauses and timeouts, which have no slot at hand |
| **One type for slots and times, and only shorter slots** | Chosen. The old length is then an upper bound, so a timeout that still uses it is late and never early |

Two bounds needed the other side. The pace that guards against a leap into the future would have fallen behind the chain, so it follows the cadence. Retention turns a period into slots, and uses the shortest.
With the cadence kept from the core, the simulator's first seed breaks P4 and P6.

## Checks

| What | Against | Result |
|---|---|---|
| Izar's signed block, envelope, bid, preferences, proposer slashing and requests: SSZ and roots, and JSON for all but the envelope | A throwaway program that reads the classes from the spec's Markdown and has an SSZ of its own. Five random values of each, with no list empty | They match |
| That program itself | Gloas's blocks and preferences in go-eth2-client, and Heze's in ours | They match |
| Frame transactions' roots | The 12 vectors of EIP-8141, and its reference functions on two of ours | They match |
| The executable spec | | Not run. No Python package could be had |

The tests pin the roots of our own samples.

## Bugs that the first runs found

- **No sale in Izar was recorded.** A relay looked for the block's root in the first 512 bytes of a node's envelope, and the signature now takes 2,264. Envelopes went out and every promise held, but the data API had no row and the takings left the sale out. Only the test that asks the data API saw it.
- **Every header was refused in Heze's last slot,** once it had begun. Voters were asked for a leaf because the slot on sale was Izar's, but for the present slot, which has none.

## What is inferred

- Beacon nodes will keep today's paths, with 40-byte keys in duties, validators and builders.
- A simulator that reads nine lists will name them as the spec does.
