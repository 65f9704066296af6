# The workloads at 919ea3f

These runs led to the fixes for [evicted pieces](bugs/evicted-pieces.md) and [a slow network](bugs/s10-collapse.md). Times are in ms, and misses are in bold.

All 40 relays and the load ran on one 32-core AMD EPYC VM, at 919ea3f, by `experiments/workloads/run.sh BINARY 2 SCENARIO`. Each cell has three runs of two slots, on new seeds.
They alternated with the fifth release's (694644c), whose figures are in brackets. In two slots `osprey-outages` has one region killed and one frozen.

The host had other tenants. Over a batch of four scenarios, the VM's cores waited for it under 10 s in all, or 18 to 33 s where marked †, or 602 s where marked ‡.

| p99 | Target | Bid to everywhere | Bid answered | getHeader in the burst (target 80) |
|---|---|---|---|---|
| `osprey` | 220 | **268, 271, 254** (354†, 273, 375†) | 219, 213, 217 (379, 368, 372) | **103, 98**, 75 (51, 38, 98) |
| `osprey-full` | 280 | **318, 342, 330** (378†, 353, 386†) | 270, 275, 268 (388, 381, 396) | **98, 102, 94** (51, 49, 96) |
| `osprey-outages` | 280 | **289, 316, 285** (571†, 712, 450†) | 244, 271, 242 (2,152, 658, 471) | **134, 134, 134** (143, 177, 199) |
| `kestrel` | 170 | **208, void, 199** (195†, 192, 215†) | 180, void, 171 (319, 331, 335) | **98, void, 98** (25, 29, 81) |
| `osprey-pool` | 180 | **232†, 236, 236‡** (286†, 254†, 244) | 202, 202, 203 (397, 341, 360) | 77, **100**, 75 (48, 33, 48) |
| `osprey-full-pool` | 210 | **356†, 541, 498‡** (427†, 395†, 401) | 297, 470, 417 (376, 354, 374) | **94, 101, 109** (54, 43, 38) |
| `mixed` | 220 | 213†, 206, **263‡** (268†, 281†, 173) | 189, 178, 223 (244, 272, 208) | 69, **88, 84** (36, 37, 27) |
| [`private-blobs`](../experiments/scenarios/private-blobs.toml) | 300 | **349†, 428, 848‡** (576†, 702†, 625) | 303, 350, 669 (276, 295, 298) | **101, 131, 97** (43, 21, 26) |

| The median of the three | Bid to everywhere, p50 | MB between regions a slot | A voter's CPU a slot, ms | Peak memory, MB |
|---|---|---|---|---|
| `osprey` | 191 (235) | 625 (717) | 3,057 (3,382) | 420 (439) |
| `osprey-full` | 232 (259) | 1,068 (1,205) | 3,621 (3,820) | 435 (443) |
| `osprey-outages` | 198 (206) | 724 (767) | 3,299 (3,321) | 415 (430) |
| `kestrel` | 164 (155) | 328 (248) | 2,124 (1,610) | 236 (207) |
| `osprey-pool` | 183 (188) | 479 (660) | 2,930 (2,901) | 417 (442) |
| `osprey-full-pool` | 231 (294) | 735 (1,108) | 3,755 (3,492) | 437 (441) |
| `mixed` | 157 (143) | 328 (331) | 2,842 (2,202) | 212 (305) |
| `private-blobs` | 171 (156) | 964 (937) | 4,255 (4,593) | 436 (439) |

On a quiet host, the p99 of `osprey` has not measurably improved, and that of `osprey-full-pool` is worse. `mixed` draws its traffic from the seed, so its runs compare poorly.
Its target is for relays limited to 500 Mbit/s, which these were not.
getHeader is slower because it waits for [proof of one winner](bugs/c11-two-winners-for-a-date.md).
Some of the bytes that [deltas](deltas.md) save go to a [fourth region's copy](spare-region.md), which is what halves the time in an outage.

**One `kestrel` run sold neither of its slots.** Its load fell 11 s behind, which voids a run, and a voter used twice its usual CPU. The host was not busy, and the cause is not known. Its seed was 817425868.
This release's other 23 runs sold every slot, refused no header and broke no promise. In 10 of the fifth release's 24, over 1% of header requests took more than 200 ms.
