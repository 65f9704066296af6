# Y12: bids that could not be stored held every other back

**Found by** a tester (a model), on running relays. [Y9's fix](y9-bid-of-a-missed-fork.md) brought the first case.

**How it showed.** Two voters of five had missed a fork, and declined the right bids. After 3.5 s of rising bids at a healthy relay, every relay had none.
And while one relay took rising bids that nobody would store, or whose large packets were lost, the rest served a bid of 1 in place of 34.

**Cause.** An entry relay went on choosing holders that answered gossip but gave no receipts. It tries no bid again while a better one is in flight, and among rising bids one always is.
A bid in flight also holds lower ones back for 250 ms, and each raise began that anew.

**Fix.** A region whose receipt is 600 ms overdue is raced by the next, until it gives one. Once a relay's bids have been in flight for 600 ms with none stored, its new ones hold no other relay's back.
Its own still wait, so a stall of every disk does not turn into a flood.

**A miss.** The simulators' line had a bar of its own, raised by every valid bid, so the case with lost packets still saved only 5 bids of 35. It now hears only of those that replication counts, and saves 26.

**Tests.** `TestRisingBidsAreStoredThoughTheNearestRegionsDeclineThem` and `TestARelayWhoseBidsNeverLandHoldsNoOthersBack` each failed without its rule. The tester's cases pass.

**Cost.** While nothing lands anywhere, each relay sends its own best bid, where only the best of all was sent.

## A neighbour still starved

**Found by** another tester (a model). With one relay's uplink policed to 5 Mbit/s, a healthy voter of the same region had no bid in six slots of nine.

**Cause.** The region's scheduler granted the best want, which was always the stuck relay's, and its lost bids filled the window.

**Fix.** A relay is stuck if a bid left it 600 ms ago, or longer under load, and neither that nor a later one has been stored. The other relays' wants are then also judged by their own flights alone.

**Tests.** `TestARelayWhoseBidsDoNotLandLeavesItsNeighboursTheWindow`. The tester's case passes, with 22 to 27 of 32 bids saved a slot and the rest outbid.
`TestTheMoreIsInFlightTheLongerABidWaitsUnlessItStaysOnTop` had a neighbour wait out a lost bid. It now has that bid's own relay wait, for as long.

**Cost.** If a link that the whole region shares is congested, each of its relays can add a window to the queue.
