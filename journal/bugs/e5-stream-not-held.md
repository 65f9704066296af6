# E5: a stream that came just before its auction was not held

**Found by** a tester (a model), on v0.6.0. A stream that opened 200 ms before its auction got 503 at once.

**Cause.** `streamBids` looked only once for a proposer with no open auction, since anybody can sign auth for a key of their own.

**Fix.** The duties count too, if the slot is on sale by the stream's last moment. There is no cost.

**Test.** `TestAStreamThatComesJustBeforeItsAuctionIsHeld`, which fails without the fix.
