# Heze, and one table for forks

## The problem

Heze is aimed at the day after Gloas, and relays refused everything from its first slot. Each fork had two fields in the schedule, and the names of forks
were listed again in the spec's reader, the feed, the gateway, the stream's terms and the scripted chain. The word `gloas` was sent to beacon nodes as a constant.

## The table

The schedule is now a map that holds only forks with an epoch. Before, a fork that was called off kept its version, so two nodes that agreed on every date could still count as two schedules.
One table would have been best, but the builders' client must not import go-ethereum, so it has two halves.

## Containers

| Option | Result |
|---|---|
| A newer attestantio/go-eth2-client | It has no Heze |
| ethpandaops's fork of it | It has the types, but would replace the library for every fork three weeks before Gloas. Not tried |
| Our own few structs, on the library's parts and its SSZ by reflection | Chosen. The payload, which is nearly all the bytes, keeps its generated code |

Our scripted chain shares those structs, so it cannot show that they are right. Lodestar's types 2.1.1 do that. Its builder client could be had only up to 1.48.0,
so the test makes Heze's three requests by hand.

## A bid from another fork

With no new requests, a Gloas block and a Heze block have the same hash, but their requests' roots differ. A relay whose nodes have missed Heze can so save a bid whose envelope
would be invalid, and the stake would pay for it. Signing checked only that a bid was from Gloas or later. It now demands the slot's own fork, and otherwise refuses.
Such a bid can still cost the network that slot. Serving a lower one would break the second promise.

## Simulators

The first idea was to call a V7, so that an old node would say that it has no such method. Nobody has defined one. Heze leaves the payload alone, so we send V6.
But then an old node answers, by the old rules. `eth_config` (EIP-7910) gives its fork times, so a relay looks for Heze's among them.

A node may have the `eth` namespace off. Refusing it for good would stop a network over a flag, and trusting it would risk a staked bid on an invalid block.
It is refused for two epochs. After that a node that missed the fork has no parent to run a block on, unless the chain has had no payload for all that time.

## Unknown forks

Only `HEZE_FORK_EPOCH` and the fork schedule were read. Now any `*_FORK_EPOCH` with a version of its own counts, and gives the fork its name.
One with no version is ignored, unless it is Izar's, since a client's name for a past feature would otherwise stop a relay from starting.

## Checks against the sources

| What | Against | Result |
|---|---|---|
| Delegated auth | The vector that Commit-Boost 6db38a3d and helix d5c465dd share | It verifies under Hoodi's version, and not under mainnet's |
| The bid stream's handshake and frames, and the common submission | helix d5c465dd, by reading | They match |
| Heze's containers, and the domains of bids, envelopes, preferences and auth | consensus-specs 96c24f0bf and builder-specs 441cb56, by reading | They match |
| Roots and signatures | The specs' own vectors, or the executable spec | Not run. Neither the vectors nor the spec's Python packages could be had |
