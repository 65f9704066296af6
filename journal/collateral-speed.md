# Why collateral gains nothing at p99

**Problem.** With collateral, a simulator of 90 ms should add at most 10 ms to `osprey`'s p99. **That target is missed, by 50 ms or more.** Times are in ms.

These are 40 running relays on 32 cores, in three slots, at seeds 901, 902 and 903. The host was busy for seed 901. Both builds had the change below, and printed a line for each staged bid.

| | No simulator | A simulator and collateral |
|---|---|---|
| Bid to everywhere, p50 | 227, 194, 197 | 223, 211, 215 |
| p90 | 287, 233, 247 | 316, 272, 284 |
| p99 | 331, 265, 284 | 482, 315, 352 |
| A voter's CPU in a slot | 3,539, 3,209, 3,266 | 4,257, 4,269, 4,223 |
| MB between regions in a slot | 528, 586, 618 | 683, 742, 740 |

The later tail of 550 to 900 ms had [another cause](shared-queues.md).

## Which bids are not pledged

In slots 2 and 3 all 2,125 uploads qualified, and no holder refused one. In slot 1, 113 to 123 of about 400 did not. The slot before it is not sold, and a pledge waits until that one is over.
The same happens after any slot that another relay sells. We took this for the cause, and were wrong: slot 1 was never the slowest, and each run's nine slowest bids were all in a burst.

## What a pledged bid waits for

Little, while there are cores to spare. On five lightly loaded relays a pledge left 7 ms after its last byte and was on three disks 51 ms later, against 8 and 50 with no simulator.
On 40 modelled fast machines p99 is 237 with no simulator, 271 with one, and 235 with collateral. On modelled small ones collateral gains nothing at p99 either.

So the likely cause is work. A pledged bid is encoded for the simulator, and is then stored and announced a second time. A voter uses 20 to 33% more CPU, on cores that the burst already strains.
No profile has divided that up, and no run on separate machines has confirmed it.

| Modelled messages in a slot | No simulator | A simulator | And collateral |
|---|---|---|---|
| Receipts | 44,000 | 89,000 | 84,000 |
| `Valid` | 12,000 | 11,000 | 23,000 |
| Bytes in a pull, which names every lane | 520 | 505 | 1,396 |

## Options

| Option | Outcome |
|---|---|
| A relay frees a builder's beaten pledges as it makes the next. A follower had counted them toward the six unproven bids | Taken. On 40 modelled small machines p50 went from 269, 279, 270 to 264, 272, 264, and p99 from 457, 530, 401 to 405, 529, 401. It was not timed alone on running relays |
| Count a pledge's staged copies, while its blobs are checked | Not built. Only 1 to 2% of uploads wait for that |
| Leave beaten lanes out of a pull | Not built. A relay of an earlier release would answer every pull with all of them |
| Simulate only some of a burst's pledges | Not built. It would save the most work, but delays acknowledgements, and more blocks would be sold before their verdicts |

## Since lanes are gossiped by their changes

A pull no longer names every lane. In four slots on 15 simulated fast relays, p50 and p99 were 176 and 225 with no simulator, 226 and 273 with one of 90 ms, and 188 and 247 with collateral too.
So collateral gains where cores are not short. It launched 119 bids a slot against 94, and a dated header took 58 ms at p99 against 9, since a pledge is echoed only once it is stored.
It cannot gain on full cores while each pledge is encoded, stored twice and announced twice. It has not been timed again on running relays.
