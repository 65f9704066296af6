# Y9: a bid that was saved under a missed fork cost the slot

**Found by** a reader (a model), in [the record of Heze](../heze.md#a-bid-from-another-fork).

**How it showed.** One relay's beacon node had not scheduled Heze. It acknowledged a Gloas bid in a Heze slot. No other relay would sign that, and P2 forbade the lower bid, so the proposer was refused.

**Cause.** Holders took a bid's fork on the entry relay's word.

**Fix.** A holder stores no bid of another fork than its own nodes give the slot. The builder gets 503.

**Test.** `TestARelayThatMissedAForkSavesNoBidOfTheOldOne`, on running relays. It failed first.

**Cost.** Each holder parses the header once more. One whose own nodes have missed the fork holds none of the right bids.
