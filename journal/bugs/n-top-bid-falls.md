# A relay's `top_bid` fell when network time stepped back

**Found by** a tester of the core (a model), on running relays of 5c96102.

**How it showed.** With one clock stepped by 200 ms, 10 of 651 frames were lower than the one before.

**Cause.** The bid that is served goes by network time, which is not monotonic, and each change was sent.

**Fix.** The feed ignores a bid below the one that it holds for the same auction.

**Tests.** `TestAnAuctionsTopBidNeverFalls`, which failed before the fix.

**Failed attempts.** None.

A lead said that this might withhold the bid that is served again after a reorg and back on one parent hash. It does not, since the feed compares only bids with the same attributes.
On running relays and a gateway, the last frame was the served bid after each of three such reorgs.

**Cost.** A scan of a few entries for each new top bid.
