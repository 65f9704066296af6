# Hashing transactions together

**Problem.** A bid of 2,000 small transactions took 11 ms to validate on two cores, and one of 10 MB took 56 ms. Go's profiler
accounted for only half of that. `perf` showed the rest in the SHA-256 assembly, which leaves Go no stack to read.

Each transaction's SSZ tree is 25 levels deep, and about 20 of them hold one pair. So the vector code was called for one pair at a
time. Keccak for the trie's leaves ran in portable Go, one message at a time.

Medians of three alternating runs on two cores of a busy, shared AMD EPYC VM, with every transaction new
(`go test ./internal/chain/eth -run '^$' -bench Validate -cpu 2`):

| ms | 2,000 of 150 bytes | 1.5 MB | 10 MB |
|---|---|---|---|
| One transaction at a time | 11.0 | 9.1 | 56 |
| **64 trees level by level together, and Keccak in four lanes** | 6.3 | 6.7 | 41 |

A first version took fresh buffers for each group. It made 55 MB of garbage for 10 MB, and at the two smaller sizes gained nothing
in its one run. The buffers are now pooled.

**The limit.** The SHA-256 and Keccak kernels are now 36% and 14% of the 10 MB case, so hashing alone would take about 20 ms. The
rest is flat: copies 6%, then go-ethereum's decoder, its allocations and the memo. A decoder of our own would save most of that, and
was not built: which transactions are well formed should be go-ethereum's judgement. The Keccak permutation is CIRCL's, the sponge
around it is ours, and a test compares the two with go-ethereum at every length up to four blocks.
