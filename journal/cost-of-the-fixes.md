# What the fixes since v0.6.0 cost

eb72a14f and d81c7d07 alternated on one 32-core VM, by `experiments/workloads/run.sh BINARY 2 osprey kestrel replacing`, on new seeds. No run broke a promise.

**The host was too busy for these to settle anything.** The VM's cores waited 310 to 570 s in each batch of three, where a quiet host gives under 11.

| p99, ms | Bid to everywhere | With eb72a14f | getHeader | With eb72a14f |
|---|---|---|---|---|
| `osprey` | 328, 375, 365 | 531, 374, 470 | 96, 88, 98 | 102, 121, 112 |
| `kestrel` | 696 (void), 661 (void), 237 | 429, 433, 336 | 139, 188, 91 | 117, 182, 94 |
| `replacing` | 370, 286, 260 | 288, 418, 318 | 153, 103, 105 | 125, 128, 93 |

`replacing` also ran twice on 15 relays and 20 cores, at 819a512a, with the same seeds for both builds. Its p50 and p99 were 207 and 288, then 183 and 303, against 155 and 233, then 165 and 235.
So replaceable bids seem about 60 ms slower at p99. The likely cause is that a replacement now waits for its signature to be checked, which was not timed alone.

## On a quiet host

eb72a14f and 692af140 then alternated with `osprey` and `kestrel`. The cores waited 1 to 7 s in each batch, but 15 s in eb72a14f's first, which gave its 308 and 379.
`osprey` gave 264, 277 and 291 ms against 308, 294 and 270, and `kestrel` 213, 213 and 208 against 379, 194 and 206. `osprey` shows no cost, and `kestrel` about 10 ms at p99. `replacing` was not timed again.

edb15539 was timed on an unevenly busy host. `osprey` gave 357, 300 and 321 against 419, 262 and 265, and `kestrel` 246, 242 and 243 against 343, 238 and 217.
That cost did not recur at d67245c5, whose figures went into [v0.7.0's manual](earlier-figures.md#v070-on-one-machine). Its cores waited 1 to 6 s in each batch, but 16 s in eb72a14f's first, which gave the 332.
