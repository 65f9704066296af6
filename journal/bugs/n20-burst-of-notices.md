# N20: a burst of notices can make a healthy relay refuse a header (open)

**Found by** the simulator's `available` check, in seed 500000300103 at e89a4150.

**How it showed.** Two writes of 500 notices were made 15 ms apart. About 320 ms later a region's only voter refused two dated requests, since a better bid had fallen due.

**Cause.** A reply holds 32 KiB of notices, and one that leaves some out makes nobody fresh. Each further page takes a round trip, so that voter's freshness for a quorum was 260 ms old.
A bid's deadline counts from the relay's freshness, so the better bid fell due before the winner at the date was proved. With pages of 32 MiB the seed passes. It takes no replaceable bids, though their seeds ask for more dates.

**Test.** `TestABurstOfNoticesStopsNoSale` gets the same refusal with no fault, after 3,000 notices. In that story 300 and 1,000 cause none.

**Not tried.** Freshness for bids could advance on a partial page, with only that for notices held back. Replies would then have to report the two apart. Larger pages would only move the threshold.
