# Checking blobs in folded batches

## The problem

c-kzg takes 20 to 29 ms for a blob's 128 cell proofs. A full block of a builder's own blobs is half a second of a core, and fourteen such builders swamp a
region (S7). The library also takes 1.5 s to load, which had grown its own machinery: a loader on an idle thread, checks by other regions meanwhile, a status problem and a switch for crowded devnets.

## Options

In ms a blob, on one busy core with AVX-512 IFMA (`go test ./internal/chain/kzg/proofs -run '^$' -bench Cells -cpu 1`):

| Blobs in a batch | c-kzg | Folded, on gnark-crypto | Folded, eight points at a time |
|---|---|---|---|
| 1 | 20.6 | 16.6 | 5.1 |
| 3 | 17.3 | 17.8 | 3.3 |
| 8 | 17.7 | 15.1 | 2.5 |
| 21 | 17.4 | 14.8 | 2.9 |

So the vector arithmetic gains a factor of four by itself, and folding another two. Without IFMA the gain is only a quarter, because the exact subgroup checks take 8 ms a blob.

| Option | Result |
|---|---|
| Check the subgroup on 81 random sums, and not on each point | 1.9 ms, or 8.0 without IFMA, in batches of 21. Left out: it gains little at eight with IFMA, and is one more argument to trust |
| Batches of 32 | No faster than 8, and a lone blob would wait 80 ms behind one |
| One batch for all builders | One bad blob would have everyone's checked twice. Each builder has its own |
| Keep c-kzg to confirm a refusal, or for Electra | It would keep the loader. Electra's check is 30 lines on the same parts |

c-kzg is now used only by tests, and all of the loading machinery is gone.

## Why it may be trusted

We went [back to an audited library](blob-library.md) once, since a wrong yes costs a proposer its slot. What differs now:

- Every point's subgroup is checked exactly.
- Both paths pass the specification's vectors, which the tests read from c-kzg's module.
- Fuzzing compares both with c-kzg. Its changes include points of each small order, and errors that cancel between cells or blobs. 4,739 batches and 14,516 whole proofs gave no difference.

## A second reading

A reader (a model) who had written none of it read `internal/chain/kzg` at df1d8088, and found no wrong verdict and nothing to change. That is no cryptographer's audit.
It derived the equations afresh. Their match with the specification's constants and orderings rests on the vectors and on c-kzg.

| Part | Why it holds |
|---|---|
| Folding | Once all points are in G1, the sum's error is Σ a[b]·r[c]·e[b][c]. With a[0] = 1 each term still has its own monomial, so any error leaves a nonzero polynomial of degree 2 at most. The weights have 128 bits from `crypto/rand`, and never leave the call |
| Decoding | The compressed flag is required, infinity has one form, x is below p, y is squared again, and each value is below the field's order |
| The subgroup | The map 1 + z²·φ has degree z⁴ - z² + 1, which is G1's order, so its kernel is exactly G1 |
| Infinity | The curve's order is odd, so the wide formulas have no exceptions and never give (0, 0, 0). Spare lanes are infinite, and have a factor of 0 |
| Unreduced limbs | Coordinates stay below 2p. The largest factor is 130p, where 65,536p is allowed. The most that is subtracted is 72p, where 128p is. A column stays below 2^58 |
| gnark-crypto 0.18.1 | Its subgroup test uses plain additions, which hold outside G1. Its pairing handles infinity only because it takes 1/0 for 0. `foldValues` relies on its Montgomery form. Tests would show a change in any of these |
| The batcher | A batch is shut under the lock before it is read, so no blob gets a verdict unchecked. Verdicts are set once, and a caller that gives up gets `ErrNoTime` |

The tests had gaps, since they judged only whole blobs, and a wrong point fails the pairing anyway. Of seven faults that were put in by hand, they missed five:
fixed weights, weights of 32 bits, stray bits in an infinite point, no check of the square root, and a pairing that passes when one side is infinite.
The new tests of the parts catch all seven. They also hold the lanes to `big.Int` at their bounds, and the assembly to its generator.

A machine without AVX-512 IFMA tests none of the wide arithmetic. Run the tests on one that has it after any change there.

## Blobs sent ahead (R6)

A region took at most 40 blobs ahead at once, whatever the chain allowed, and dropped one that waited 400 ms for a core. The limit is now two full blocks, and a voter has a batch for each core in hand.

## Against go-eth-kzg

Five running relays were sent 14 Fulu blobs that go-eth-kzg had proved: zeros, a constant, three of noise, and nine that were then spoilt in their data, commitment or proofs. Each verdict was the library's.
