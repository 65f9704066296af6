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

## Blobs sent ahead (R6)

A region took at most 40 blobs ahead at once, whatever the chain allowed, and dropped one that waited 400 ms for a core. The limit is now two full blocks, and a voter has a batch for each core in hand.
