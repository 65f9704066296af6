# E8: a stream leaves out a builder that raises faster than it is simulated (open)

**Found by** a tester (a model), on running relays. It came with the fix of [M1](m1-stream-keeps-failed-pledge.md), which is kept since M1 cost the whole slot.

**How it shows.** When such a builder's last pledges failed, 15 of 15 streams closed with 1013 on a bid of 10, and had never sent its valid bids of 50 and up. A stream may also step down to a rival while its leader lowers on collateral.

**Cause.** Until its last message a stream sends only bids that have passed, and each of this builder's has been replaced by then.

**Not tried.** Send a lane's last passed bid until its replacement is due under P7. [An earlier fix](n-stream-dips.md) covers only a bid that the stream has already sent.

**Test.** `TestAStreamShowsABuilderThatRaisesFasterThanItIsSimulated` is expected to fail.
