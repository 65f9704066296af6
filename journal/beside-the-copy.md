# Agreeing beside the copy

## The problem

A dated request waited 50 to 90 ms for proof. Three trips came in a row: the copy, the receipt and the echo. A voter could not echo a bid until it was stored, since only the last receipt's stamp said when it became visible.

## The design

The entry relay dates a bid as it finds it valid. Voters echo it while it is being stored, and a relay serves the words' winner only once it has most regions' receipts.
`agreement.Winner` did not change, so neither did the argument for one winner. Stamped receipts, attempts, marks and `Overdue` are gone.
[Architecture](../docs/dev/architecture.md#the-one-winner-rule) has the rules.

## A bid that is echoed and never stored

Such a bid wins its dates, and nothing else may be served for them: some relay may have had its receipts. Voters cannot agree to drop it either. With one holder region dead and two that gave receipts, nobody can show that the third never did.
So the only cures are to echo fewer such bids, and to finish the rest.

| Option | Verdict |
|---|---|
| Echo on `Valid` alone, as the prototype did | A bid whose copies never leave had 340 of 1,200 requests refused. An entry relay with a full interface would do that with each bid |
| Let `Valid` trail the payload's last bytes | Not built. It delays every date, and the bytes still cross the entry's region after they leave its relay |
| **Echo on `Valid` and one receipt, from the voter's own region or any but the entry's** | Chosen. A holder's word and its receipt cross the ocean together, so this costs next to nothing. None refused |
| Echo a bid that is known only by a receipt | 48 of 40,000 refused as a region was cut off. Voters that speak early had passed its date, and those that speak late then tied with them. Without it, none |
| **Coordinators finish an echoed bid** | Chosen. Without it, 285 of 950 were refused when the entry relay died and two regions' disks failed |
| Finish as soon as any receipt is 30 ms late | It fed on itself. With 20 simulated relays short of CPU, bytes between regions rose from 114 MB to 124–144, and p99 from 234–260 ms to 259–345. A live region now has 60 ms past the date |
| Finish through one of the first holders | It was believed to have the pieces, and lost a round trip asking for them. With two regions flapping, 36 of 2,880 answers took over 200 ms. Another voter is now asked |
| Doubt a voter whose word trails its region's by 100 ms | A word that a bid holds back trails by more, so live voters were doubted, and 16 of 15,127 were refused. Only a word that is further behind than that explains is now doubted |
| Finish while disks are slow | On a volume of 60 MB a second the extra copies left the proposer a bid that was 2.2 s old. A voter whose own syncs are slow now finishes nothing |
| **The echo falls 150 ms after the date** | Chosen. Without it every later date was refused. The region's bids are then echoed only once stored, so slow disks cost one such gap and not one for each bid |

A sweep found one more kind. Two of four voters refused to hold a pledge, and all four echoed it. A voter was then made to back only a pledge that it would hold.
That left a bare quorum in which one region would not hold it, as its voters had restarted since the auction opened. The other two echoed a pledge that could never be stored, and the dates that it won were refused (seed 250008100263).
Echoing a pledge only once it was stored, while no region could be spared, took a story's 96 refusals of 360 to none. That is now the rule for every pledge, since [starved relays did better by it](bugs/r13-tied-words.md#with-pledges-on-starved-machines).

## Dates and leads

A date is the later of two times. One is the links' floor and a slack. The other is the **notice**: `Valid`'s way to each region, and that region's lead.
On Kestrel's links the notice is 107 ms from us-east, 119 from eu-west, 135 from us-west, 139 from eu-north and 160 from Tokyo. Further holders gain nothing below that.

Each region counts on the regions whose link to it, plus their mean distance from all, is least. By the link alone us-west would count on Tokyo, and Tokyo's lead would put 28 ms on each of eu-west's dates.

These are from `simulate kestrel --scenario osprey --fast`, in ms. Like runs differ by about 10 at p99.

| | Bid to everywhere, p50 / p99 | Dated header, p50 / p99 |
|---|---|---|
| Before | 176 / 228 | 40 / 77 |
| Words last 12 ms longer than their way | 180 / 237 | 5 / 9 |
| **7 ms longer** | 176 / 235 | 5 / 10 |
| The slack covers two copies in three, two seeds | 178 / 237, 179 / 252 | 5 / 10, 5 / 10 |
| **Half** | 176 / 233, 178 / 238 | 5 / 9, 5 / 12 |
| One in three | 176 / 244, 177 / 250 | 5 / 10, 5 / 21 |

The notice first left 2 ms for `Valid`'s jitter. A tester (a model) then saw healthy relays refuse dates in 5 to 10% of cuts of one region, on links that varied by 30 ms.
Voters that spoke before a slow `Valid` came differed from the rest, and the cut tied them. The notice now allows for each link's measured jitter, up to 25 ms. In the simulator that took 96 refusals of 24,000 to none. What it costs on a busy machine was not measured.

At first one slow bid could set its relay's slack to 150 ms, since a quantile of two timings is one of them. Missing timings now count as usual ones.

On 40 real relays, two slots of `osprey` on a machine that others were using took 184 / 246 to everywhere, and a dated getHeader 6.6 / 16.8, where a status request took 2.7 / 16.6.
Another run, which the machine starved, took 370 / 811 and 36 / 243. It broke the rule of 200 ms, and refused none.

The stream of top bids showed a bid at its date, though voters that heard of it late still gave that moment to the last. With news up to 150 ms late that was 8 showings of 321.
Waiting whenever the words proved a lower bid cured none, since they proved nothing yet. A relay now waits for proof if some region is known to have passed the bid by, which cured all 8.

## Faults

These are simulated. Each cell has the requests that healthy relays refused, and the p99 wait in ms. No round had two winners.

| | Requests | Before | Now |
|---|---|---|---|
| Healthy, in a burst | 2,400 | 0, 61 | 0, 11 |
| Four relays of 40 crash | 2,160 | 0, 118 | 0, 67 |
| The entry relay is killed or frozen as a bid of 1 MB is on its way | 17,000 each | 0, 106 | 0, 94 |
| It is cut off | 17,000 | 0, 106 | 0, 151 |
| Its region is killed or frozen | 15,000 each | 0, 158 | 0, under 130 |
| Its region is cut off | 15,000 | 0, 156 | 0, 127 |
| Another region is killed or frozen | 15,000 each | 0, 161 | 0, 106 |
| Two regions die | 17,700 | 0, 163 | 0, 154 |
| A cut leaves a bare quorum as a bid is stored | 7,500 | 21, 164 | **57, 248** |
| The faults of `selling`, in 800 slots on the same 40 seeds. No slot went unsold | 77,000 | 12 | 13 |

With three regions, links of up to 349 ms there and back to the nearest quorum refused nothing. At 375 ms, 19 of 1,440 were refused for want of freshness. `tollgate doctor` fails such a relay, and names its links.

## What it costs

- **Ties with a bare quorum are commoner** ([R13](bugs/r13-tied-words.md)). A longer lead means that a voter has more often spoken for a date before it hears that it missed a `Valid`.
- **A bid that was staged during its simulation is dated by the notice,** which is 30 to 70 ms later than its stamp was. A proposer used to wait about as long for the words.
- **A cut needs the same notice,** so a lowered bid goes up to 40 ms later, and [M23](bugs/m23-refusals-as-a-pledge-fails.md) lasts that much longer.
- A burst has about 300 more messages a second at each voter.

M23, Y1 and Y2 are not settled. Y1 and Y2 need a date to be won by a bid that no voter has heard of when it speaks for that date. M23 needs a cut to count before voters can have it. Leads make both harder.
