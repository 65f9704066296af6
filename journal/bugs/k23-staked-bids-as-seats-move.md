# K23: staked bids get 503 while seats move (open)

**Found by** a tester (a model), on [ten running relays](../testing-izar.md). v0.6.1 refuses these bids too.

**How it showed.** Two regions of five lost their only voters, and standbys took the seats. As the change was agreed, five to eight staked bids got "too few regions answered to know whether the stake has stopped".
That broke P1's rule on timely bids in two runs of two. Earlier slots, with the same voters dead and no change, had no such refusal. Every slot was sold.

    tollgate devnet --scenario experiments/moving-seats/seats.toml --slots 6 --set relay.replace_after=8s

**Cause, in part.** A staked bid needs a quorum's word, at most 1 s old, that the stake has not stopped. A voter that has accepted the next roster answers no look-up under the old one, and `replicated.Lookup` then fails at once.

**Tried.** [Asking again for a second](../../experiments/moving-seats) left one and three refusals, up to 2 s after the change. Those were not traced, and the patch was not kept.

**Test.** `TestAStakedBidWaitsOutAChangeOfSeats` is expected to fail. It holds three voters between two rosters for 500 ms, so it shows only the part that is traced.
A fix must also pass the run above.
