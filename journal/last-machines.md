# The release on separate machines

## The questions

One machine cannot answer either, since its relays share a disk and a scheduler, and its faults are modelled.

1. [The last series](where-the-time-goes.md#the-fourth-question-for-separate-machines) ran on hosts so starved that it could not tell this release from v0.6.1. Pacing has changed since. Is the release faster on forty machines of two cores, and how far is it from 265 ms?
2. A run with real partitions, power losses and a destroyed machine broke P5's rule on service. Three causes of late headers have been mended since. Does it now break any promise?

**Method.** More machines are started than are needed. Each computes for 15 s, and the most starved are given back before any relay runs. No run is dropped afterwards.

## Speed

The build was c0213ff8. Of 90 machines 55 were kept, all but three of which had lost under 10% of their CPU in the trial. That did not last: in five of the six runs some machine lost a third or more.

| Seed | p50 / p90 / p99 | v0.6.1 | CPU taken from the middle machine, a tenth and one | The same for v0.6.1 |
|---|---|---|---|---|
| 7811 | 222 / 274 / 386 | 224 / 283 / 334 | 5, 10, 19% | 3, 10, 33% |
| 7812 | 234 / 391 / 503 | 227 / 329 / 720 | 3, 26, 41% | 2, 28, 54% |
| 7813 | 232 / 328 / 425 | 254 / 641 / 1,093 | 4, 21, 64% | 3, 35, 45% |

**The gain on one machine does not carry over.** The first pair is the only calm one, and there the two builds are alike but for getHeader (38 ms against 107). The better p99 in the other two may be the hosts' doing.

| Seed 7811's stages, ms | Typical | Slowest 1% |
|---|---|---|
| Until the carrier is due | 21 | 181 |
| Until its grant | 10 | 104 |
| Made, coded and uploaded | 27 | 19 |
| Validation | 5 | 5 |
| Copies, less the link | 16 | 40 |
| The holder's check and sync | 8 | 36 |
| Links | 106 | 106 |
| Receipts, the date's margin, timers and the probe | 30 | 59 |
| **The whole** | 222 | 550 |

The links' floor is 95 ms at p50 and 152 at p99. Half of the tail is still the wait for a launch: there were 27 a second, while the middle machine computed for 34% of the time and sent 91 Mbit/s.
So pacing, and no resource, is what stops the target here. It was tuned on one machine and in the simulator, and never on separate ones.

## Faults

Seed 7814 played eight slots. us-east was cut off for 8 s, four of us-west's voters lost power for 11 s, a us-east voter's machine was destroyed, both European regions were cut off for 6 s, and every relay lost power 7 s after the last slot began.
The faults' times came from the tool that laid them, and are known to within 0.2 to 1.7 s. The checker does not judge requests that those margins cover.

**No promise was broken, and all eight slots sold.** None of 3,576 headers on the majority side was refused, and getHeader's p99 in the burst was 130 ms. 791 acknowledged bids were read back whole.
Another 264 read-backs got no answer or `unavailable`, which the checker excused: 218 as their relay was down or starting, and 46 as the client's own doing. 759 bids were not read back.

214 of 2,843 best bids count as never being everywhere. The eight that the report lists were missing only at a voter that had restarted a second before.
