# Headers just after a loss

[Under mixed faults](testing-dates-and-sources.md#against-earlier-builds), dates that come beside the copy had more headers refused or late than v0.6.1 had. A cell counts both, with late meaning over 200 ms.

## Where they were

The simulator's `selling` seeds showed nothing: 3 of 114,818 were refused, and 51 of 114,983 in v0.6.1. Their links are even and their bids are few.
So that tester's faults were played in the simulator, 30 seeds each, with 60 bids a second and every relay asked each 20 ms around the loss. Lopsided links brought the trouble out. Each slow request's words were then printed.

| Cause | When | Change |
|---|---|---|
| A word waits 60 ms for each bid that is not stored. If every bid needs a slow disk or a lost region, it stays that far behind for nothing, and the last words of a dying region are too old to settle a tie | For as long as the fault lasts | **No word waits for a bid that a fault has delayed** |
| Dates take half a round trip for each way. A voter whose news comes more slowly speaks past bid after bid, even with no fault. Any loss then leaves the rest tied | Dates up to 150 ms after the loss | **A voter gives up as much lead as a region's last three bids have all missed it by** |
| Holders waited for the receipts of a silent region's copies, which a cut had dropped | Dates 100 to 200 ms after it | **They finish such a bid at once.** That removes a rule |

None of these touches the proof, so none can change a winner that has been served. They change only what voters echo and when.

## What each gains

These are the stories in `lab/sim/losses_test.go`, on links that are 30% lopsided. Each "without" is the mutant of one rule, with the others in place.

| | Requests | Without its rule | With it |
|---|---|---|---|
| A region dies beside two with slow disks | 9,765 | 301, and a median wait of 113 ms | 10, and 31 ms |
| One of three regions dies | 5,200 | 86 | 8 |
| Two regions of five are cut off | 8,026 | 156 | 30 |

On running relays, each run had four networks of ten relays with 11 slots each: two of pledged bids, one of firm and one of replaceable. `experiments/scenarios/mixed-faults.toml` is the first.
The two builds alternated on an idle 32-core machine, with v0.6.1 beside each. No date had two winners, no header was stale, and every slot sold.

| Of about 7,030 | Before | After | v0.6.1, in six runs |
|---|---|---|---|
| All | 105, 70, 76 | **44, 38, 29** | 45 to 65 |
| Firm, of 1,780 | 29, 14, 0 | 0, 1, 1 | 0 to 5 |
| Replaceable, of 1,780 | 15, 2, 7 | 8, 3, 2 | 5 to 19 |
| Pledged, of 3,470 | 61, 54, 69 | 36, 34, 26 | 34 to 46 |

The first pledged network still missed P5's 99%, with 19, 27 and 19 of 1,750. v0.6.1 had 14 to 24 there. These counts include a follower whose only voter is lost.
On an overloaded machine, three networks of pledged bids that shared six cores had 158 before, 118 after and 80 in v0.6.1, of 2,680. Another seed had 33, 39 and 21. That was an earlier form of these changes.

Simulated `osprey` had 159 / 203 ms before and 159 / 202 with that form, and with `--outages` 170 / 225 and 171 / 231.

## Not kept

| Tried | Result |
|---|---|
| Going by the mark of a slow disk, which outlasts a stall | Words waited for no bid after one, and a loss then tied them: 16 of 996 refused. A region's last receipt must be late too |
| Going by slow disks alone, and not silent regions | No gain |
| Giving up lead for misses of under a beat | It acted on healthy networks, where dates allow for that much. It moved the best bid of the story `too few cores` from 1,900 ms to 2,040, and so past its deadline. Twelve seeds of that story take 1,610 to 2,040 with no change at all, so it has little room |
| Dating pledges 60 ms later | With no fault, waits fell from 67 to 46 ms at p90, but every pledge would be that much later. Doing so only once a region is silent took 243 to 225, of 33,000 |
| Backing pledges as other bids are, or once two regions hold them | Backing them all took 201 to 147 with three regions, but 287 to 347 with two of five cut off. The other gained nothing |

## What remains

- A pledge is echoed only once it is stored, so words give up their lead for it. Over a link that takes 135 ms one way, the answer then takes just over 200.
- [R13's tie](bugs/r13-tied-words.md), if a region's last word and its last news are lost together.
- A follower whose region loses its only voter is refused or late for about 100 ms, as in v0.6.1.
- The runs on forty machines were not repeated.
