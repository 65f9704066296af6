# A relay that was back from a cut saved a blocked builder's bid

**Found by** a tester of the core (a model), on running relays.

**How it showed.** A builder was blocked while one relay was cut off for 2 s. That relay acknowledged its next bid 110 ms after the cut healed, and every relay then refused the proposer a header.

**Cause.** Only the entry relay judged a bid's builder, by a list of up to 6 s ago. Gossip recovers sooner than that list.

**Fix.** A voter stores no bid of a builder that it knows to be blocked or suspended. A confirmed decision is at most voters of most regions, so such a bid gets no quorum, and its answer is `unavailable` until the entry relay has heard.

**Tests.** `TestARelayThatMissedABlockInACutSavesNoBidOfThatBuilder` failed 4 times of 4 without it.

**Failed attempts.** None was built. Refusing all bids while the last read of the list has failed would leave shorter cuts open, and cost honest bids after every cut.

**Cost.** One look-up in memory for each copy. A removal or a lower cap still takes up to 6 s to reach such a relay, and blanks no auction.
