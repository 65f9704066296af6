# The data path of a large block

## The problem

A stored `osprey` bid was valid 21 ms after it was due, against a roofline of 2. The headroom was untested, and so were most interfaces on running relays.

## The largest block did not fit

Gossip takes an envelope of 10 MiB, and 72 blobs with their proofs take 9.4 more. The limit was 15 MiB, and is now 20.
A test through every interface then found that a dehydrated body is larger than its block when all its items are new, so those get 22.

## Work at the entry relay

`BenchmarkOsprey`, in ms on one busy core, from two alternating runs:

| Change | Step | Before | After |
|---|---|---|---|
| No SSZ root for each transaction, which a Gloas bid never used, and no reflection in the trie | New transactions | 10.0, 9.8 | 6.9, 6.8 |
| | Known transactions | 3.5, 2.7 | 2.4, 2.3 |
| The usual transactions are recognised without decoding them | New transactions, one run | 7.0 | 4.6 |
| The payment's account is found without joining the list | Payment | 0.56, 0.40 | 0.08, 0.10 |
| Long hex strings bypass the JSON decoder, and each piece is hashed once | JSON | 7.9, 9.6 | 5.8, 5.6 |
| A body that is in memory is cut in place | Split | 2.6, 2.7 | 2.0, 2.2 |
| Pieces are copied outside the courier's lock or not at all, and chunks' buffers are reused | Not timed by itself | | |

The list's Keccak is 1.5 ms of what is left, and cannot be split.

An envelope is now made while its slot is being claimed. With the changes above, that took the slowest of two publications from 285 ms to 133 at 10,000 transactions, and from 277 to 115 with 72 blobs.
The proposer's answer also waits for the beacon node's own checks. With five relays and their nodes on three cores it still took 1.4 s.

All of these together on 40 relays, p50 / p99 in ms, from one run of two 6 s slots each. The `osprey` runs shared a busy host, the earlier one more so.

| | Valid | Everywhere |
|---|---|---|
| `osprey` | 73 / 288 to 36 / 175 | 327 / 617 to 243 / 488 |
| `osprey-full` | 75 / 262 to 53 / 179 | 292 / 504 to 248 / 346 |

In `one-site` with rising bids, answers went from 54 to 53 ms at p99, and getHeader from 42 to 32 against a target of 20. Requests with no date took 11, so the rest is the wait for proof.

## What gained nothing

- Touching the sources of 64 steps before copying any, so that the cache misses overlap: 1.01 times the time, over 15 alternating runs. The like for the coder's look-ups: 0.95, within the noise.
- Hashing the list as it arrives, and sending steps while they are coded, were not built. By the times above, each would gain 1 to 2 ms.

## Bytes between regions

One slot of `osprey-pool` on 40 relays, with 413 launches and 612 MB in all:

| Part | MB |
|---|---|
| Lists: steps, sources and plain runs | 181 |
| Transactions | 62 |
| Blobs | 32 |
| Manifests | 19 |
| Copies to lone relays | 18 |
| Parity, repairs and packet headers | 147 |
| Control messages, by subtraction | About 150 |

So shorter manifests could save 3%, and were not built. The target of 150 MB is out of reach at this rate of launches: lists alone pass it, and control messages alone meet it.

Parity was far more than 0.5% of loss calls for, for two reasons. Most paths carry so little that they were still near the prior of 3%.
And each probed for 8,444-byte packets with parity, in four rounds. Those were counted as lost runs, which add at least four packets to every chunk.
A path now starts from its region's loss. A probe has no parity, and its loss is not counted.
On 15 relays under light traffic, a chunk of 44 packets had 9.5, 10.7 and 9.6 of parity before, and 5.0, 5.7 and 5.0 after. All bytes between regions fell from 103 to 109 MB, to 79 to 83.
One more run of each build ran out of its three cores, sent over 90 MB to lone relays, and took 1.6 s (before) and 1.1 s (after) to deliver. This has not been timed on 40 relays.

## Far copies first

A far holder has a bid about 12 ms later than its link explains, and syncs it 4 ms after that. Each forwarder sends about 2 MB of a 1 MB bid, a third of it to neighbours that have time to spare.
[Holding those copies back](../experiments/bid-path) by 10 ms changed nothing on the simulator's fast machines, and took its small ones from 306 / 448 to 289 / 422, in one run.

| `osprey` on 40 relays, three 6 s slots a run | Valid to stored in a far region, less the link, p50 | Everywhere p99 | Seconds that the cores waited for the host |
|---|---|---|---|
| As it is | 22, 24, 22 | 395, 365, 379 | 111, 197, 165 |
| Held back | 16, 23, 16 | 347, 377, 423 | 85, 196, 91 |

The two better runs had a quieter host, and their uploads were as much faster. So it was left out, and deserves a trial on separate machines.
