# `top_bid` sent a blocked builder's bid, against what its page said

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** After `builders block`, a new subscriber got that builder's saved bid, while getHeader at the same relay was 403.

**Cause.** The sentence that came with [V1](v1-dead-top-bid.md) said that a frame is sent only if a proposer would get its bid. The relay checks the auction, and not the builder.

**Fix.** The sentence was changed, and the relay was not. That bid is still the one to beat, and a higher one is what [gives the proposer a header again](d14-limits-of-trust.md). Builders that could not see it would get `outbid` with no price to go by.

**Test.** None.

**Cost.** The page promises less than it did since V1.
