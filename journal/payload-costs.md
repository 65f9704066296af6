# What a payload costs on its way

## The problem

Beyond its links, a launch of `osprey` takes 36 ms from its grant to its last far holder's sync if it has 950 KB of new bytes, as in a burst, and 24 ms if it is a delta of 230 KB. Each of 12 to 16 holders repeats its part.
These are [traced](../experiments/one-launch) medians in ms, from the calmest of three alternating pairs of 40 relays on one 32-core machine. Medians of stages add up to less than that of the whole. The limits are by arithmetic.

| Stage | 950 KB: before | After | Limit | A delta: before | After | What bounds it |
|---|---|---|---|---|---|---|
| The builder is asked, and the load makes the block | 4.4 | 4.1 | 0.7 | 3.8 | 3.7 | The load's own work, and one SHA-256 of every byte |
| It is coded, and its first chunk comes | 1.9 | 1.8 | 0.8 | 3.4 | 2.7 | Misses in the coder's index, and 0.5 for the chunk |
| Upload | 8.3 | 8.0 | 7.4 | 3.0 | 2.8 | A gigabit |
| Checks, and the manifest leaves | 3.1 | 3.0 | 0.5 | 3.2 | 3.3 | One Keccak of the list, which a delta can begin only once its sources are in |
| It arrives, and then the last chunk | 9.1 | 9.0 | 2.5 | 5.0 | 5.9 | Three hops through gigabit interfaces |
| The holder's check | 0.7 | 0.7 | 0.4 | 1.1 | 1.0 | SHA-256 of all that a delta makes |
| Gathering, writing and syncing | 2.7 | 2.7 | 0.8 | 1.5 | 1.6 | One write, then the inode, then a flush, on a disk that all holders share |
| **The whole** | **35.6** | **34.9** | **13** | **23.9** | **22.6** | |

The other two pairs took 38.8 and 37.9 ms before and 38.3 and 37.2 after, and for a delta 27.3 and 25.5 against 24.9 and 24.0.

**A launch gained 0.5 to 2.4 ms, and the headline did not clearly move.** Its p50 / p99 were 178 / 314, 168 / 234 and 166 / 211 before, and 176 / 232, 168 / 219 and 165 / 228 after.
A voter's CPU was 2,650, 2,365 and 2,195 ms a slot, and then 2,403, 2,349 and 2,168. The first pair's cores waited 45 s for their host. So the gain is about 1%.

## What each change gains

The benchmarks ran beside those pairs, in µs. `BenchmarkCold` empties the caches before each step. The last row came after the pairs, and ran on a busier machine.

| Change | Measure | Before | After |
|---|---|---|---|
| **A list is coded in four parts.** The caller takes any that no other core has begun | `BenchmarkCold/steady`, coding | 2,870, 2,346, 2,384 | 2,508, 2,157, 2,088 |
| | The stage on running relays, ms | 3.9, 3.7, 3.4 | 3.0, 2.9, 2.7 |
| **A short step is expanded by moves of a fixed size** | `BenchmarkCold/steady`, the holder's check | 833, 778, 759 | 685, 665, 686 |
| **An upload is read a chunk at a time,** into a shared buffer. Each read is a hand-over between goroutines | A delta's upload on running relays, ms | 3.3, 3.2, 3.0 | 2.7, 2.8, 2.8 |
| **Known transactions are looked up under one lock,** a few new ones start no goroutine, and the bid is made while its list is hashed | `BenchmarkOsprey/new` on two cores | 2,597, 2,812, 2,301 | 2,460, 2,164, 2,153 |
| **A builder's pieces are named on several cores** | `BenchmarkOsprey/split` | 1,609, 1,667, 1,579 | 1,595, 1,544, 1,441 |
| **A record's checksum is one call,** and not one for each piece | `BenchmarkPut`, which is mostly the disk. The gain is within its noise | 880, 756, 660 | 761, 702, 770 |
| **The heap's profile samples once in 8 MiB** | Its share of the relays' CPU, under `perf` | 0.8% | Not measured |
| **A list's Keccak is `x/crypto`'s,** and not go-ethereum's assembly | 450 KB, on an AMD EPYC | 1,236, 1,218, 1,233 | 1,097, 987, 997 |

I expected four cores to code a list in a third of the time, and they take off a tenth to a fifth. My guess is that each starts late and with cold caches. The steps are also still written by one.

## Hashing with libraries

SHA-256 was the largest single cost of reading bulk and of storing it: 23% of the one and 16% of the other. One stream leaves most of a core idle.

| Option | MB a second, for 16 KiB pieces | Verdict |
|---|---|---|
| The standard library | 1,356 | **Kept** |
| `minio/sha256-simd`, one at a time | 1,189 | Slower |
| Its 16 lanes, which take a goroutine for each message | 1,083, and 77 for transactions | Slower |
| [Kernels of our own](../experiments/own-hashes) | 1.5 to 2.9 times the standard library's | They took 6% off a voter's CPU and 2 to 3 ms off a launch, in one calm pair. Not used: money rests on these hashes, and no one else would keep or check that code |

A bundled transaction is hashed twice at each relay, in its bundle and by itself. The first names what is stored, and the second shows that it makes the bid's payload. Only a new stored format could make them one.

## What failed

| Option | Result |
|---|---|
| Reading the coder's index and sources in order first, to warm the caches | Coding took 4,027, 4,234, 3,971 and 3,837 µs, against 3,817, 2,873, 4,144 and 4,041, on a busy machine |
| Filling and naming bundles on several cores | `BenchmarkCold/burst` took 1,096, 907 and 1,087 µs, against 1,187, 1,184 and 942. It was in the pairs above, and was then taken out |
| Blaming a pack's table of pieces, which doubles during a burst | Under `perf` that was under 1 ms of a voter's slot, apart from page faults |

## Not built

- **Checking a delta while its record is written.** It would hide 0.5 to 0.8 ms. But a start replays whole records, so the last block would have to wait for the check, and a second write costs about as much.
- **Saving the file of ends beside the write,** and not beside the sync. The pack's own sync takes as long, and a loss of power would more often put a slot in doubt.

## A trap in measuring

On a virtual machine that gives free memory back to its host, the first touch of each huge page took about 3 ms. That was 11% of the relays' CPU in a run of two slots, under `init_pages_in_batches`.
It stalls whichever goroutine allocates, and is over once the heap has grown. The pairs above ran on a machine that keeps its memory.

## What stands in the way

Of a large launch's 35 ms, 17 are its bytes passing through interfaces, and 3 are the load making a block that a real builder has already. No other stage is over 3 ms.
When an earlier stage shrinks, part of the gain goes back to the wait for the last chunk. So only fewer bytes, or fewer hops for them, can take off much more.
