# Y1 and Y2: "no bid" just after a reorg (open)

**Found by** a reader (a model), in the [count of sales](../selling.md#a-second-count). Late reorgs left 13 of 2,900 slots unsold. Y2, the [2.16% of a burst](lanes-no-bid.md#the-full-scenario) with no replaceable bid, also came only in slots with a reorg.

**Cause.** The first bid on a new parent needs 110 to 150 ms on the links alone. A request dated before then truly has no winner.

**Test.** `TestAProposerGetsABidThatCameJustAfterALateReorg` is expected to fail.

**Failed attempt.** A date with no winner took that of 100 ms later, which is still a function of the words. The test above then got its bid, and no round split. But every true "no bid" waited too.
In the simulator a healthy network's p99 wait rose from about 73 ms to 165 and 170. With two regions of five cut off as an auction's first bids came, it rose from 165 to 264, and 1,190 of 7,500 requests took over 200 ms. It was not kept.

**Not tried.** Voters could echo that a bid is on its way, so that only those dates wait. They hear of it at different moments, so they would [tie](r13-tied-words.md) while a region is down. A stream or `headerDelay` already gets the later bid.
