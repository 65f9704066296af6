# Y3: many replacing builders bring refusals (open on very few cores)

**Found by** a reader (a model), in [unexplained runs](../unexplained.md). Relays on busy cores refused headers in slots with 13 and 17 replacing builders.

**First guess.** A reply carries the whole header of each lane that its asker lacks. Past 21 KB it goes as bulk, which a busy relay reads last, and so that relay stops being fresh.

**Test.** `TestTheLanesOfManyBuildersDoNotTravelAsBulk` is expected to fail. It shows the size, and not the refusals.

**Failed attempt.** At level 7, a message of up to 84 KB went as control messages, which the receiver joined before its node saw any. `replacing` then ran four slots of seed 187332 with no fault, on five relays and four cores.

| | Messages over 21 KB | Headers refused, of 214 | getHeader p99, ms |
|---|---|---|---|
| As bulk | 22 | 0 | 128 |
| In pieces | 12 | 0 | 152 |

Each row is one run, and both were void since the load fell behind. The refusals did not show, and so few messages were large that the cause above is in doubt. The pieces were not kept.

## The cause

The refusals show at will with 40 builders, on five relays that share two cores:

```sh
tollgate devnet --scenario default --slots 8 --seed 187332 --set chain.reorg_rate=0 --set traffic.replacing=true \
  --set traffic.builders=40 --set traffic.big_builders=40 --set traffic.burst_rate=1500 --set traffic.probes.burst_rounds=16 \
  --set traffic.blobs=0 --set traffic.shared_bytes=20000 --set traffic.unique_bytes=20000 --set traffic.whole_body_share=0
```

Pieces did not help there either. A profile showed the checks of replacements' signatures. Each stream was held to a tenth of a core, but nothing bounded their sum, and a check runs in C, outside Go's limit on threads.
So they took the cores from gossip. Replies probably grew large because relays had fallen behind.

**Fix.** All streams' checks wait in one fair queue, which has a quarter of the cores. The bids that a stream brings meanwhile need one check between them.

Each figure is one run, with about 740 header requests. The runs on four cores had five slots and 460.

| | Cores | Refused | Refused or over 200 ms | Messages over 21 KB | A lowered bid is gone, p50 in ms |
|---|---|---|---|---|---|
| Firm bids | 2 | 0 | 1 | 0 | |
| Before | 2 | 73, 101, 165 | 373, 436, 466 | 533, 766, 778 | 728 and 706 |
| In pieces | 2 | 170 | 487 | 731 | |
| **The queue** | 2 | 0, 0 | 6, 17 | Not counted | 289, 343 |
| Before | 4 | 6 | 49 | 155 | 453 |
| **The queue** | 4 | 0 | 0 | Not counted | 214 |

**Test.** `TestReplacementsAreCheckedWithinAShareOfTheCores`, which fails without the queue.

**Cost.** Past about 400 checks a second on two cores, a replacement waits though a core is idle. More bids then hide behind a later one, and get `stale_sequence` if that is refused, as when the auction closes.
With four builders a lowered bid was gone in 237 ms at the median, against 220, in one run each.

**What remains.** With all five relays on one core and 1,000 bids a second, 19 headers were refused, where 454 had been. Firm bids had 0 and 6. Replies with whole headers are the likely difference.

Gossip now has [only the lanes that have changed](../many-builders.md). In one run on one core no header was refused, but 13 of 730 took over 200 ms.

The [rules against overload](../never-collapse.md) changed little here. On one core, 3 of 554 headers were refused with them and 6 without, in one run each.
