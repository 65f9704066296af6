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

## What is left

An auction still has no bid if its last is cut before the next is stored. That takes a lasting fall of over 2%, 2 s in which nothing is stored, or the loss of the news of a lowering.
