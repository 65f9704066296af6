# When the devnet's chain should start

**Problem.** A relay needs the genesis time to start, and must be ready before slot 1's auction opens. The first devnet
put genesis about 4 s ahead, and lost its first slot whenever bids carried blobs: 8 of 62 bids were saved, with
bid-to-everywhere at 2,881 ms p99 against about 220 ms in other slots. The wrong guess was that "ready" meant ready for
any bid. Each relay was spending 2.4 s of CPU on the KZG set-up when its first blob came.

| Option | Result |
|---|---|
| Load the set-up at the first blob | The lost slot above. With race-detector builds on two cores, each end-to-end test with a blob failed its first slot. |
| Load it at every start | Right for a real relay. Not run on `faults-short`, where 15 relays start twice: that would be 72 s of CPU in a 48 s run on two cores. |
| Load it at the start unless `lazy_kzg` is set, and put genesis later to match | Chosen. The devnet sets the key when a scenario has no blobs, and otherwise allows 3.5 s of CPU for each relay. |

On two cores of a shared machine, `tollgate devnet` then took 62 s in all, and its first slot had a p99 of 233 ms.

Holding back readiness until the set-up is loaded was not tried: it would spend most of the 3 s in which a restarted
relay must be back, and a relay can vote and serve headers without it.

## Doing without the set-up

The 2.4 s came back twice: a restarted relay held blob bids until 3.5 s after its start, and a machine with seven relays
spent its first eight seconds on nothing else. Nearly all of it builds tables for making proofs, which a relay never does.

| Option | Result |
|---|---|
| Give the library a set-up with only the points that checking needs | Not run. It builds the tables whatever the points are, and has no other constructor. |
| Have followers leave all checks to voters | Not run. It does nothing for a restarted voter. |
| Check with `gnark-crypto` and 66 points of the ceremony (now in `experiments/blob-proofs/handwritten`) | Chosen. No set-up to speak of. A Fulu blob takes 15.4 ms of one core against the library's 25.1, since no cell is computed, and an Electra blob 3.0 against 2.4. |

The price is 250 lines of unaudited cryptography. The tests compare its verdicts with the library's on valid and forged proofs,
and the scripted chain still checks published blobs with the library. It also passed, once, the consensus specification's 29
`verify_blob_kzg_proof` vectors and the 7 `verify_cell_kzg_proof_batch` vectors that cover a whole blob. `lazy_kzg` now does nothing.
