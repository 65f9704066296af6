# One node that had missed Gloas made every relay refuse valid bids (fixed)

**Found by** a tester (a model), on running relays at 1dbe5a1b.

**Cause.** That node's relay kept the parent's number in the attributes, and so opened a second auction that differed in nothing else. A Gloas block fits both. The first by digest was taken, and if that was the outdated one the bid was refused as overruled.

**Fix.** In a Gloas slot, attributes with a parent number are no candidates for a bid or a signed block. A bid that comes before the true auction is announced waits for it, as for any other.

Preferring the auction that is served was not built: the outdated node may announce first, and then nothing is served yet. No other attribute is hidden from a block, but for the proposer's index, which goes with its key.

**Test.** `TestNoBidIsFiledUnderTheAuctionOfANodeThatMissedGloas`.
