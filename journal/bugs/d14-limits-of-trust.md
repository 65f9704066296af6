# D14: four limits of the design (open)

**Found by** a reader of the project's records (a model).

**How it showed.** Any member can spend the stake. A builder can tell that a rival has its blob. A v1 payload takes over a second across an ocean. A blocked builder's
saved bid blanks its auction.

**Cause.** The chain knows one builder key, and every relay must be able to sign with it. Each blob is checked and sent once a slot. TCP needs about ten round trips for
1.5 MB. No header may be lower than an acknowledged bid.

**Fix.** None keeps the promises.

- The key: any relay must be able to sign an envelope after the others crash, and that key also signs bids. Only threshold signatures would part the two, with a quorum's
  round trip in every header and a new key ceremony. Members are trusted not to lie.
- The blob: a relay that takes as long over a known blob as over a new one must check and send every builder's copy. That is the 15 GB/s that pieces avoid.
- The v1 reply: its round trips are in the proposer's own TCP connection. The v2 endpoint has no such reply.
- The banned bid: it was acknowledged, so P2 forbids every lower header, and the ban forbids its own. Only a refusal is left. The bids that it beat were never saved either.
  A builder whose block is in doubt can add no such bid from then on: see [D7](d7-misread-verdicts.md).

**Tests.** `TestNoOneMemberCanBidTheStake`, `TestABidTakesNoLessWorkForARivalsHavingItsBlob` and `TestABannedBuildersBidLeavesTheNextBestOnSale` are expected to fail. No
test shows the slow reply, which needs a kernel that delays packets: [far clients](../far-clients.md) has its measurements.

**Failed attempts.** Checking each blob once for each builder was judged on paper. The time to store a bid would still show that its holders had the blob, and sending
every builder's copy is the traffic that pieces exist to avoid.

**Cost.** None.

A tester of clients (a model) also saw `top_bid` send a blocked builder's saved bid while headers were refused. That is the same open bug, since that bid is still the one to beat.
Only the stream's description was changed, to say so.
