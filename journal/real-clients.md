# Real clients

Until this run a relay had seen only the scripted chain, which was written from the same reading of the specs as the relay.
Against a real beacon node it opened no auction at all. After the fixes below, 164 of 164 blocks became canonical. That
node had to be patched, and is not fit to serve a relay on a real chain, so a production set-up is still untried.

## Set-up

All ran on one machine, in a network namespace with only loopback, and with no delay between regions.

| Part | What ran |
|---|---|
| Execution | Two geth 1.16.9, unmodified. Prague, then Osaka |
| Consensus | Two Caplin from Erigon 3.5.5, peered: one for the relays, and one for the proposer, with a relay as its builder URL. Mainnet preset, 128 validators, Electra, then Fulu from slot 32 |
| Relays | Three, in three regions, founded as the operators' guide says. No simulator |
| Validator client | A throwaway on Caplin's types, since Caplin's own neither registers nor signs blinded blocks. It spoke only to the beacon nodes, and Caplin made every builder API call, in JSON |
| Builder | A throwaway that took two payloads a slot from geth's engine API, with up to 43 transactions and 6 blobs. It rotated over the relays, the Go client, and SSZ and JSON with and without gzip |

Caplin was built with no bootnodes or discovery, and without an optional compression library. Three patches changed its
behaviour in the counted runs:

- It uses the blobs that are posted with a block. Unpatched, it answers 500 unless it built with them itself.
- It advances the state before announcing an epoch's first slot. Unpatched, it announced the wrong `prev_randao`, the
  builder and relay believed it, and the proposer lost the slot.
- It does not rate-limit its peer's block requests. With the limit, the two nodes parted after a missed slot.

Prysm, Lighthouse and an Electra-capable Lodestar could not be installed.

## Results

| | 104 slots of 12 s | 78 slots of 6 s |
|---|---|---|
| Bids saved, of those answered | 200 of 200 | 146 of 148. Two came too late |
| Electra (v1): canonical, of signed | 26 of 26 | 28 of 28 |
| Fulu (v2): canonical, of signed | 68 of 68 | 42 of 42 |
| Of these, with blobs | 20 and 51 | 21 and 32 |
| With execution requests (Fulu); with withdrawals (Electra) | 34; 5 | 21; 5 |
| Posting the signed block, in ms: median (worst) | v1 432 (463), v2 29 (60) | v1 431 (461), v2 31 (68) |

Canonical means on the final chain of both beacon nodes and both geths. Nothing was finalized, since the validator client
made no aggregates. Each block was its slot's last bid, and the blobs and proofs that the node received hashed the same as
geth's. Both runs delivered slots 31 and 32, across the fork, and followed the gas limit from 57 million to the registered
60. Every relay's data API listed as many deliveries as there were.

The first run killed each relay in turn with SIGKILL. With another relay down, the proposer's delivered 18 slots of 18,
including the fork. With its own down, the proposer built 3 blocks itself, and took a header in the first slot after the restart.

The slots without a relay's block were the first 3 of each run, before the registrations were in force; those 3; and the 4 that
were skipped or held back on purpose, with 5 that followed them.

## Faults in Tollgate

| Seen | Cause | Now |
|---|---|---|
| No auction opened | Caplin reads only the first `topics` parameter | One parameter, with commas |
| The attributes would not have parsed | Caplin writes them as the Engine API does: `prevRandao`, and numbers in hex | Both forms are read |
| **A block with a wrong state root got its payload revealed** | Caplin ignores `broadcast_validation`, and answers 200 | Caplin is refused by name, unless `unsafe_publishing` is set |
| A missed slot cost a further auction | The relay dropped a stream after two silent slots, just as the next event came | Two and a half slots |
| The node ran an epoch transition four times a slot for each relay | Polling the next epoch's duties | They are read when they may have changed |

The scripted chain hid the first four by being both lenient and correct. Its `Caplin` option now has those habits.

A check after publishing could not make Caplin safe, as it has gossiped the payload by then. A trial block would be gossiped
too. Hence the refusal by name, which will not catch another client with the same fault.

Not changed: a relay reports ready, and answers 200 for its status, while no relay in the network can follow a beacon
node. `tollgate doctor` and the log did name the fault.

## Other faults in Caplin

- On v1 it drops a block's execution requests as it unblinds, and broadcasts a broken copy. In the one such slot tried, the
  relay had published the right block first, and the chain went on from it.
- It cannot hand geth a block with no transactions, so the pools were kept from running empty.
- It sends no `head` events in the first two epochs.

## Not tried

- **Reorgs.** Two attempts with a late block and a rival made Caplin drop no head, so no real `chain_reorg` event was seen.
- **A real rejection.** Caplin rejects nothing, so the handling of 400 has met only the scripted chain.
- **A real simulator.** The Flashbots geth fork that was at hand stops at V3.
- mev-boost, a production validator client or builder, deposits, more than 6 blobs, and a mainnet-sized validator set.
- The comma form of `topics` on any other client. By their source, Prysm and Lodestar split it.
