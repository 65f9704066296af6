# A relay's `top_bid` fell when network time stepped back

**Found by** a tester of the core (a model), on running relays of 5c96102.

**How it showed.** With one clock stepped by 200 ms, 10 of 651 frames were lower than the one before.

**Cause.** The bid that is served goes by network time, which is not monotonic, and each change was sent.

**Fix.** The feed ignores a bid below the one that it holds for the same auction.

**Tests.** `TestAnAuctionsTopBidNeverFalls`, which failed before the fix.

**Failed attempts.** None.

**Cost.** A scan of a few entries for each new top bid.
