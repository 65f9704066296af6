# An auction of replaceable bids had none for a moment, and its slot went unsold (fixed)

**Found by** `tollgate devnet --scenario replacing` with random faults. The runs passed, since "no bid" breaks no promise.

**How it showed.** Every relay answered "no bid" for 20 to 250 ms in a burst, often with no fault in force. A proposer takes that for an answer, so one that asked just then bought nothing.

| Cause | Rule now | Story |
|---|---|---|
| A last bid was cut as soon as its builder's latest offer was over 2% lower. A busy builder's offers dip so for a few milliseconds | The fall must last 150 ms | `TestALastBidOutlivesADipThatIsSoonOver` |
| A's bid was cut because B's stood. But B had a later bid on its way, already lowered, and the cut for that ended B's stored one too | A lane counts as lowered from the earliest news of its top or any later bid | `TestABidDoesNotEndForOneThatGoesWithItsSuccessor` |
| Two relays each cut for the other's bid while their news crossed | No news shows only that a bid was not lowered by now | `TestTwoBidsThatAreLoweredAsTheyAreCheckedDoNotEndEachOther` |
| A bid that only waited for its turn to upload was dropped after 1 s as `not_needed`, which was false | It has a firm bid's 3 s | `TestABidThatIsAmongTheBestWaitsAsLongAsAFirmOne` |

The measure was wrong too. It counted a burst from before a reorg had opened its auction. It now counts from the first offer, and both columns below use that.

## What it gains and costs

A bid that fills a gap is a lowered one, so those now stay longer. Each cell has the share of the burst with no bid, and the p99 in ms for a lowered bid to be gone.

| | Before | After |
|---|---|---|
| 15 simulated relays, `--fast`, eight slots of seed 8101 | 0.59%, 296 | 0%, 324 |
| Seed 8102 | 0%, 254 | 0%, 262 |
| Five running relays with random faults: the mean share and median p99 of eight seeds | 0.27%, 332 | 0.07%, 426 |
| The worst of those | 0.89%, 450 | 0.30%, 554 |
| Their slots sold | 119 of 120 | 120 of 120 |

The running relays shared four cores with the load, so they had 6 s slots, bursts of up to 1,500 bids a second, and up to 6 blobs. None of the 16 runs broke a promise.

The first two rules were measured together: on five simulated relays with `--fast` and seed 6, 0.34% and 270 became 0% and 281. The third made that 0% and 298.
It gains where storing is slow: without `--fast`, seed 5's 10.8% became 6.6%. Nearly all of the rest was one slot that stored nothing for over 2 s. The fourth was not measured alone.

## The full scenario

These ran 40 relays with 12 s slots on one quiet 32-core machine, once each. Before is 86bbd86d and after is 699cc169, which has other changes too. Times are p50 and p99. Every run passed and sold every slot.

| Traffic | Build | Everywhere | Gone | No bid | Winner changed |
|---|---|---|---|---|---|
| `replacing`, seed 1114224419 | Before | 190, 311 | 154, 298 | 0.41% | 2 of 4 |
| | After | 167, 263 | 154, 255 | 0% | 1 of 4 |
| | After, firm bids | 151, 207 | | | |
| `replacing-osprey`, seed 1114224420 | Before | 228, 297 | 156, 268 | 0% | 0 of 2 |
| | After | 224, 303 | 157, 258 | 0% | 0 of 2 |
| | After, firm bids | 189, 263 | | | |
| `replacing` with random faults, seed 1114224421 | Before | 177, 290 | 144, 249 | 43% by the old measure | 0 of 4 |
| | After | 167, 246 | 142, 246 | 2.16% | 0 of 4 |

So bid-to-everywhere is 56 and 40 ms above firm bids' at p99, where the target is 20. The last row misses the 0.5%. Its slots with no reorg had no gap, so the cause is probably the wait for a new parent's first bid.

Six more runs with random faults, all before the fix, passed and sold 24 of 24 slots. A lowered bid was gone in 275 to 583 ms at p99, and 0 to 2.5% had no bid.

## What is left

An auction still has no bid if its last is cut before the next is stored. That takes a lasting fall of over 2%, 2 s in which nothing is stored, or the loss of the news of a lowering.
