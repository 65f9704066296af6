# D14: four limits of the design (open)

**Found by** a reader of the project's records (a model).

**How it showed.** Any member can spend the stake. A builder can tell that a rival has its blob. A v1 payload takes over a second across an ocean. A blocked builder's
saved bid blanks its auction.

**Cause.** The chain knows one builder key, and every relay must be able to sign with it. Each blob is checked and sent once a slot. TCP needs about ten round trips for
1.5 MB. No header may be lower than an acknowledged bid.

**Fix.** For the rest, none keeps the promises.

- The key: the chain takes one signature for a bid and for its envelope. A relay that can sign the envelope alone, after the others crash, can therefore sign a bid alone. Only threshold signatures would part the two, with a quorum's
  round trip in every header and a new key ceremony. Members are trusted not to lie.
- The blob has since been [made private](d14-private-blob.md).
- The v1 reply: 1.5 MB is about 1,000 packets, and a new TCP connection starts with 10 and doubles them each round trip. That is 7 round trips, or 1.26 s at 180 ms, if the relay takes no time at all. The v2 endpoint has no such reply.
- The banned bid: a bid is acknowledged, its builder is then blocked, and 400 ms later the proposer asks. There are four answers. A lower bid breaks P2, and so does "no bid". That very bid undoes the block, whose usual
  reason is that the builder's blocks are invalid, so the proposer would miss its slot. Only a refusal is left, after which it builds its own block. Nor need there be a lower bid: those that it beat were never saved.
  A builder whose block is in doubt can add no such bid from then on: see [D7](d7-misread-verdicts.md).

**Tests.** `TestNoOneMemberCanBidTheStake` and `TestABannedBuildersBidLeavesTheNextBestOnSale` are expected to fail. No
test shows the slow reply, which needs a kernel that delays packets: [far clients](../far-clients.md) has its measurements.

**Cost.** None.

A tester of clients (a model) also saw `top_bid` send a blocked builder's saved bid while headers were refused. That follows from the last point. Only a higher bid gives the proposer a header again,
so the stream must show the price to beat. Hiding it would leave honest builders bidding below it, to be told `outbid`. Only the stream's description was changed, to say so.
