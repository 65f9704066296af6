# The right of way

## The problem

With 8 MB bids on 200 Mbit/s, one copy takes a third of a second. Each region paced itself, so five launched at once, twice each, before anything could be timed.
Any two placements share a region, so all were late. Builders' uploads then starved behind the copies and timed out, which cost those builders their credit, and their next bids were uploaded with no pacing at all.

## What physics allows

A relay that is alone in its region takes a bid in, in 340 ms, and sends two copies, in 770 ms with parity. Half of those can overlap. With the round trip, one bid is stored about a second after its grant, and only if it travels alone.
Passing one copy on from holder to holder would save about 350 ms of that. It was not built.

## The rule

A bid is **heavy** if the network takes over 200 ms to carry it, which is longer than any round trip, so that agreeing costs less than colliding. It leaves only with the right of way. [One window](one-window.md) has since replaced it.

Three things say that a bid is heavy: the stated rate, the last two large launches, or, before there are any, its own upload. The last is the builder's to choose, so it holds nobody until the bid has passed its checks.
Bytes are kept back until then, so a wrong guess at the onset costs an upload and no copies.

This replaced the slow start, under which two slow builders could hold a region for 600 ms.

## Figures

The simulator's `overload_test.go` does not tell relays their interfaces' rate. Each cell is the age in ms of the proposer's bid, on six seeds. The limit is 2,000.

| Design | Disks, 60 MB/s | An eighth of the cores | 1 MB at 100 Mbit/s | 2 MB at 200 | 4 MB at 200 | 8 MB at 200 |
|---|---|---|---|---|---|---|
| Before | 700–1,260 | 840 | 1,500–1,580 | 820–840 | 2,740–2,820 | No bid |
| A launch is heavy once it is overdue, and lower uploads are recalled | 840–940 | 1,100 | 700–2,660 | 780–1,100 | 2,740–2,820 | No bid |
| Heavy from 400 ms, by the quickest of three timings | 1,180–2,520 | 1,740 | 1,100–1,420 | 1,180–1,200 | 1,660 | 1,740–1,980 |
| From 250 ms, likewise | 700–2,520 | 1,740 | 1,180 | 1,260 | 1,660 | 1,740–1,980 |
| **As built:** from 200 ms, by the quicker of two | 540–700 | 1,740 | 1,180 | 1,260 | 1,660 | 1,740–1,980 |
| From 300 ms, likewise | 540, and 2,520 on one seed | 1,580–1,740 | 1,180–1,260 | 1,240 | 1,660–1,740 | 1,820 |

Short cores and 2 MB bids got worse, since the first uploads are thrown away. With 8 MB the last bid is still refused, which is [S10](bugs/s10-collapse.md) now.

`osprey` on the simulator's small machines is a mild overload, in which the rule costs more than it gains. These are its p99 on seeds 1 to 3. A longer limit would suit it, but at 250 ms slow disks failed on 7 seeds of 12, and at 200 on none. With 200, the slot after slow disks took 140% as long on two of those.

| Before | From 200 ms | From 300 ms | From 400 ms |
|---|---|---|---|
| 510, 784, 740 | 711, 1,155, 1,157 | 994, 815, 630 | 863, 844, 633 |

These are single runs on four cores of a busy host. The later ones had the limit of 300 ms, and another seed.

| `overload-` | Before | After |
|---|---|---|
| `200mbit` | Broke P1 and P4, and delivered in 2.2 s | Passed, for 94% of the best bids. A run with 200 ms broke P1, since one relay's best upload timed out |
| That, with `bulk_mbit` at 500 | Not run | Broke P4, with 1.3 s |
| `100mbit` | Broke P5's 200 ms | Passed once, and once broke P5 with 1.6% refused |
| `cores` | Broke P5's 200 ms, and refused 2% | Broke it, with a p99 of 254 ms |
| `blobs` | Broke P1 and P5 | Broke P1 in one slot |
| `disks`, `simulator` | Passed, though the second was void | Passed |

For blobs, a bid that waits for its proofs is now answered as soon as it is beaten, and a relay whose checks run for 400 ms with no pause takes no blobs ahead. Neither was measured by itself.

## What failed

- **Going by lateness alone.** The onset is over before any launch is overdue. A dead holder would also have held every region.
- **Calling any slow upload of a new size heavy.** On small machines that struck as a burst opened, and cost 700 ms. It now counts only until one large launch has been timed.
- **Giving bids no date in an overload** ([the patch](../experiments/right-of-way/undated.patch)). `overload-blobs` then passed, with getHeader's p99 at 136 ms. But each relay chose its own moment, and streams showed 1 to 2% of top bids before a dated request would get them. The longest slack for every date did the same on two seeds of the same test. What was kept leaves the date alone, and has voters echo a bid only once it is stored, while grants need the way. Doing that for a long backlog too failed the same test on two seeds. So a late echo can show a top bid early, which may also befall any region whose dates have lapsed. That was not traced.
- **One scheduler for the whole network** was thought through and not built. Every change of mode would have had to hand over the launches in flight.

## Does it slow other workloads?

It did, and [was narrowed](shared-queues.md). These were the first runs.

Collateral, `osprey-full` and [starved machines](where-the-time-goes.md#the-fourth-question-for-separate-machines) were all slow after it. These runs of one slot alternated a5faad5f and 2e3207dc on one machine, on seeds 7601 to 7603.
**They do not settle it,** since the host was starved in every run, and unevenly. They need repeating on a calm host, with a count of the grants that needed the way.

| | Without | With |
|---|---|---|
| Seconds that the VM waited for its host | 874, 160, 109 | 553, 285, 414 |
| Collateral, p99 | Most bids never got everywhere; 490 and 476, both void | 1,703, 934, 1,305 |
| Its refused headers, of about 440 | 45, 0, 0 | 119, 15, 76 |
| `osprey-full`, p99 | 1,676, 857, 501 | 895, 1,118, 756 |

With collateral, both builds broke P1's rule on the best bid and P5's on service in the first run, and the later build broke P5's in the other two. In `osprey-full` each broke P5's once. Every slot sold.
