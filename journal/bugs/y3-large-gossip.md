# Y3: many replacing builders bring refusals (open)

**Found by** a reader (a model), in [unexplained runs](../unexplained.md). Relays on busy cores refused headers in slots with 13 and 17 replacing builders.

**Likely cause.** A reply carries the whole header of each lane that its asker lacks. Past 21 KB it goes as bulk, which a busy relay reads last, and so that relay stops being fresh.

**Test.** `TestTheLanesOfManyBuildersDoNotTravelAsBulk` is expected to fail. It shows the size, and not the refusals.

**Attempt.** At level 7, a message of up to 84 KB went as control messages, which the receiver joined before its node saw any. `replacing` then ran four slots of seed 187332 with no fault, on five relays and four cores.

| | Messages over 21 KB | Headers refused, of 214 | getHeader p99, ms |
|---|---|---|---|
| As bulk | 22 | 0 | 128 |
| In pieces | 12 | 0 | 152 |

Each row is one run, and both were void since the load fell behind. The refusals did not show, and so few messages were large that the cause above is in doubt. The pieces were not kept.

Y6, the 1.2% of headers that were refused or slow at 1,000 relays, was not traced and has no test.
