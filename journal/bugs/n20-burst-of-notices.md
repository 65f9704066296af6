# N20: a burst of notices made a healthy relay refuse a header

**Found by** the simulator's `available` check, in seed 500000300103 at e89a4150.

**How it showed.** Two writes of 500 notices were made 15 ms apart. About 320 ms later a region's only voter refused two dated requests, since a better bid had fallen due.

**Cause.** A reply held 32 KiB of notices, and one that leaves some out makes nobody fresh. Each further page takes a round trip, so that voter's freshness for a quorum was 260 ms old.
A bid's deadline counts from the relay's freshness, so the better bid fell due before the winner at the date was proved. With pages of 32 MiB the seed passes. It takes no replaceable bids, though their seeds ask for more dates.

**Fix.** The pull that follows a partial page asks for the rest, and gets up to 1 MiB. First pages stay small, since every pull is answered with the same notices until one reply lands.

| Notices stored at once, in a story with no fault and two seeds | Before | After |
|---|---|---|
| 300, 1,000 | No refusal | None |
| 3,000 | Refusals | None |
| 8,000, 16,000 | Not run | None |
| 40,000 | Not run | Refusals |

**Tests.** `TestABurstOfNoticesStopsNoSale` failed at 3,000.

**Why pages alone cannot do.** A relay that is 400 ms behind on notices must refuse, since one may ban the winner. Some burst always takes that long to fetch.

**Not built.** Freshness for bids could advance on a partial page. At 32 KiB a round trip, 3,000 notices would still have taken over 400 ms on most links.

**Second fix.** Commands and revocations wait their turn, so that all relays together make at most 4,000 a second. `TestARelayMakesNoMoreThanItsShareOfDecisions` failed without that.
`TestPacedDecisionsStopNoSale` stores 60,000 at that pace. `TestNoBurstOfNoticesIsLargeEnoughToStopASale` stores them at once, and is still expected to fail. A founding file's builders are not paced, as nothing is on sale yet.

**Failed attempt.** The second page was given 32 MiB. That test then passed, even with 200,000 notices, but only because the simulator charges nothing for a reply's size.
Those are 20 MB for each relay that asks, which is 640 ms at the rate that it gives a bid's payload, and near the largest message that the transport takes. It was not kept.
