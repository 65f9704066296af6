# D14: four limits of the design (open)

**Found by** a reader of the project's records (a model).

**How it showed.** Any member can spend the stake. A builder can tell that a rival has its blob. A v1 payload takes over a second across an ocean. A blocked builder's
saved bid blanks its auction.

**Cause.** The chain knows one builder key, and every relay must be able to sign with it. Each blob is checked and sent once a slot. TCP needs about ten round trips for
1.5 MB. No header may be lower than an acknowledged bid.

**Fix.** None. The first needs threshold signatures and a shared key ceremony, which is a new design. The third is in the proposer's own connection, and the v2 endpoint
avoids it. The fourth is the only answer that neither serves a banned builder nor breaks P2.

**Tests.** `TestNoOneMemberCanBidTheStake`, `TestABidTakesNoLessWorkForARivalsHavingItsBlob` and `TestABannedBuildersBidLeavesTheNextBestOnSale` are expected to fail. No
test shows the slow reply, which needs a kernel that delays packets: [far clients](../far-clients.md) has its measurements.

**Failed attempts.** Checking each blob once for each builder was judged on paper. The time to store a bid would still show that its holders had the blob, and sending
every builder's copy is the traffic that pieces exist to avoid.

**Cost.** None.
