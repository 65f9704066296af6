# Two bids that were lowered at one moment ended each other (fixed)

**Found by** a developer (a model), who played every story with other dice (`-dice 1`). `TestTwoBidsThatAreLoweredAsTheyAreCheckedDoNotEndEachOther` failed with one set of eight.

**How it showed.** Two builders lowered their bids, and the disks were slow. Each entry relay cut its own builder's bid, since the other's would stand. The auction was left with none. No answer was wrong.

**Cause.** The bid that was lowered later is spared. Both lowerings had the same stamp, to the millisecond, and the tie went to the bid that became visible later.
That time moves earlier as news comes: here from 1,938 to 1,698 ms for one bid, and from 1,933 to 1,691 for the other. So each relay in turn took its own for the older.

**Fix.** The builders' keys settle a tie.

**Test.** `TestOfTwoBidsLoweredAtOneMomentJustOneIsSpared`, in `core/lanes`.
