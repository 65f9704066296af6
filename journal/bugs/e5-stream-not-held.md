# E5: a stream that comes just before its auction is not held

This is open. No fix has been tried.

**Found by** a tester (a model), on v0.6.0. A stream that opened 200 ms before its auction got 503 at once.

**Cause.** `streamBids` looks only once for a proposer with no open auction. It could hold the handshake if the duties name that proposer.

**Test.** `TestAStreamThatComesJustBeforeItsAuctionIsHeld` is expected to fail. Its backend will need duties.
