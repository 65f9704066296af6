# A full table dropped pieces of the open auction

**How it showed.** `osprey-full-pool` had a p99 of 356 to 541 ms, where the fifth release had about 400. Its median was better.

**Wrong guess.** I blamed needless requests for pieces, which do bring a starved network down. Counting them second by second on a quiet machine showed that these were needed.
Holders asked for a few pieces about 100 times a second, but only late in the second slot. Each cost its bid a round trip to the origin, and meanwhile the coordinator sent the whole payload to another holder.

**Cause.** The table had two generations of 80 MiB, and dropped the older when the younger was full. A holder takes in about 115 MB a slot. In a run's first slot that fits. In the
second the younger began part full, so the auction's own first seconds were dropped before its burst. With a pool, a transaction from then comes back in a later bid, and its sender believes that the holders have it.

**Fix.** A full table drops its least used sixteenth. A payload points to its pieces, in 8 bytes each where it had taken 56, which was a quarter of the table.

| `osprey-full-pool`, 40 relays, alternately | Requests in the second slot before its burst | Everywhere p99, ms | Seconds that the cores waited for the host |
|---|---|---|---|
| Before | 1,616, 2,960, 88 | collapsed, collapsed, 683 | 346, 621, 264 |
| After | 6, 11, 21 | 529, 1,206, 433 | 298, 321, 193 |

The host was so busy that the times say little. Neither build had the limit on answers, and both had the shaper that dropped packets when it ran late. The largest live heap rose from about 200 MB to 230, and peak memory from 447 to 450.
On a quiet host, with that day's other changes, the p99 was then 281, 308 and 259 ms.

## Patient holders

My first guess led to [a patch](../../experiments/bid-path) by which holders ask less. The test was `osprey-full-pool` with 15 relays on five cores, and 200 bids a second in the burst.

| | Sold | Everywhere p99, ms | MB between regions a slot |
|---|---|---|---|
| Neither | 1 of 2 | collapsed | 1,496 |
| Patient holders | 2 of 2 | 931 | 701 |
| The origin's limit on answers, with the other fixes of that time | 8 of 8 | 1,030, 634, 819, 742 | 323 to 420 |
| Both | 8 of 8 | 504, 565, 853, 869 | 317 to 380 |

The last two rows did not alternate, and differ by less than their noise. The origin's limit is a hard bound, so it alone was kept. At this overload six of the nine runs that sold every slot still broke some rule.
