# What validating a bid costs

A bid is validated before it travels, so every millisecond here adds to bid-to-everywhere. The budget was about 40 ms on
2 cores. It holds for a bid with at most one new Fulu blob, and for 1.5 MB of new transactions. It does not hold for nine
new Fulu blobs (121 ms) or for 10 MB of new transactions (65 ms).

Figures are single runs on two cores of a shared 32-core AMD EPYC. Repeats differed by up to 35%. Transactions are 1 KB.

    go test -run '^$' -bench . -cpu 2 ./internal/chain/eth

## Transactions: remember trie leaves

The first version (0a47273) remembered each transaction's SSZ root, and ran go-ethereum's stack trie beside it on the
second core. I expected the SSZ root to be the larger cost. It was the trie: Keccak runs at 255 MB/s here, and the stack
trie hashes every byte again for each bid.

The trie's keys are dense, so nearly every leaf has an empty path and hashes the same at any position. `trie.go` builds
the trie from leaf hashes, which are computed in parallel and remembered. A test compares it with go-ethereum's at every
count up to 299 and at larger counts where the shape changes.

| `Validate`, ms | Stack trie | Remembered leaves |
|---|---|---|
| 250 KB and 9 blobs, all seen before | 1.3 | 0.30 |
| 1.5 MB, seen before | 9.3 | 1.0 |
| 1.5 MB, new | 14.7 | 10.9 |
| 10 MB, seen before | 61 | 6.4 |
| 10 MB, new | 102 | 65 |

A new transaction's time divides about evenly between decoding, Keccak and SHA-256. CIRCL's four-lane Keccak permutation
ran at 764 MB/s. It would save about a fifth of the total, and needs a sponge of our own, so I left it.

## Blobs: no library is fast enough, so check each blob once

| Cell proofs in Fulu, ms | go-eth-kzg 1.5.0 | c-kzg-4844 2.1.5 |
|---|---|---|
| Set-up | 2,420 | 2,330 |
| One blob | 26 | 25 |
| Nine blobs, one batch | 192 | 190 |
| Nine blobs, a batch on each core | 115 | 111 |
| Nine blobs, one by one over two cores | 119 | 137 |

I expected batching and the C library each to win clearly. Neither does. Decompressing a blob's 128 proofs and checking
their subgroup takes 10.5 ms, and batching saves none of that. That step alone is 47 ms for nine blobs on two cores.
Skipping it would let in blocks that the network refuses.

I chose go-eth-kzg, one blob at a time, and [later replaced it](devnet-start-up.md#doing-without-the-set-up). That lets concurrent bids share a check
and lets a refusal name the blob. A lone new blob has its cells divided between two cores, which took such a bid from 29
to 18 ms. With nine new blobs a bid takes 121 ms in Fulu and 14 ms in Electra.

The real saving is not to check twice. A bid's header names its blobs' pieces, and a relay that hears of the bid skips
those blobs from then on. That costs 0.4 µs a bid and 288 of the header's 1,754 bytes. It trusts the peer, as serving its
header already does.

Much of the set-up prepares for proving, which a relay never does. Blanking the points that verifying does not use cut it
from 2.4 to 1.1 s. That needs an edited copy of the ceremony's output, so I kept the library's.

## Encodings

For a submission of 250 KB and 9 blobs, which is 1.5 MB in SSZ and 3 MB in JSON:

| Step | ms |
|---|---|
| Read the signed trace from SSZ; from JSON | 0.00006; 0.013 |
| Verify it | 1.2 |
| Split SSZ into named pieces | 1.2 |
| Split JSON into named pieces | 4.5 |
| Decode the same JSON with go-builder-client | 55 |
| Join into SSZ; into JSON | 0.3; 7.8 |
| Verify the builder's signature and sign the header | 1.8 |
| Build the block to publish | 0.6 |

The client library scans the whole text again at each level of nesting. `json.go` reads transactions and blobs in one
pass with go-json-experiment, and gives the library only the small fields.

A batch of 64 registrations verifies in 37 ms on one core, which is 0.57 ms each.

## Test data

Proving a random blob needs the set-up first, in every process that makes one. `ethtest` takes blobs from a sparse
polynomial whose proofs have a closed form: 10 to 14 ms each with no set-up. Signing a bid takes 0.46 ms, so 10,000 bids
cost 4.6 core-seconds and must be signed ahead or on five cores. A 250 KB body takes 1.2 ms to hash, or 0.13 ms if its
transactions have been hashed before.

## Checked against real submissions

I ran the Electra and Fulu submissions in the test data of Flashbots' mev-boost-relay through the package, outside this
repository. For both, SSZ and JSON give the same pieces, joining gives back the same bytes, and the transactions and nine
blobs pass validation under a new frame. The Electra signature verifies, and so do 100 real registrations.

Two things stayed unchecked. The files lack the parent beacon root, so their block hashes cannot be recomputed; the tests
use go-ethereum's `ExecutableDataToBlock` for that. The Fulu signature does not verify under the Electra file's genesis
version, with this package's trace root or with the client library's.
