# D14: a builder could tell that a rival had its blob

**Found by** a reader of the project's records (a model), as one of [four limits](d14-limits-of-trust.md).

**How it showed.** A bid whose blob a rival had carried was spared that blob's check and its copies, so its answer came sooner.

**Cause.** The validator and the courier knew a blob by its hash alone. A whole body could also be stored early on a rival's copy.

**Fix.** From level 7 a blob that nobody has sent ahead has an owner: the builder, with its address unless it has logged in (`internal/ingest/validation/private.go`).
The validator, the courier and the header go by an alias made of the hash and the owner. So the blob is checked again and sent again, and a holder waits for that copy though it has the bytes.
The payload's root and the store still go by the hash.

**Options not taken.** Sending it again under one name would not do, as a holder finishes when the manifest comes. A call that carries it to the holders first would add a round trip. Delaying the answer would leave the time in `top_bid`.

**What is still shared.** A relay hashes a blob in whole bodies once, and a holder writes it once. Each concerns 134 KB, and a builder gets one try, since its own bid has the same effect. We did not measure whether that can be seen.

**Cost.** `tollgate devnet --scenario default --seed 5 --slots 3`, on four cores, one run of each build. Figures are before and after.

| Blobs | Bid to everywhere, p50 ms | p99 ms | MB between regions, a voter and slot | CPU ms, the same |
|---|---|---|---|---|
| One, sent ahead | 144, 146 | 189, 194 | 2.5, 2.4 | 493, 463 |
| Six that all 12 builders have, and none sends ahead | 143, 171 | 240, 266 | 3.0, 8.2 | 564, 604 |

Builders that send nothing ahead therefore reach [S7](s7-overload.md) sooner.

**Tests.** `TestABidTakesNoLessWorkForARivalsHavingItsBlob` fails without the fix. `TestAHolderWaitsForEachOwnersCopyOfABlob` and `TestABlobIsCheckedAndSentOnceIfItIsSharedOrAtLevel6` cover the rest.
