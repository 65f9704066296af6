# K23: staked bids get 503 while seats move (fixed)

**Found by** a tester (a model), on [ten running relays](../testing-izar.md). v0.6.1 refuses these bids too.

**How it showed.** Two regions of five lost their only voters, and standbys took the seats. As the change was agreed, five to eight staked bids got "too few regions answered to know whether the stake has stopped".
That broke P1's rule on timely bids in two runs of two. Earlier slots, with the same voters dead and no change, had no such refusal. Every slot was sold.

    tollgate devnet --scenario experiments/moving-seats/seats.toml --slots 6 --set relay.replace_after=8s

**Cause.** A staked bid needs a quorum's word, at most 1 s old, that the stake has not stopped. A voter answers no look-up from when it accepts the next roster until it has that roster's tables.
With every voter alive, `replicated.Lookup` then failed at once. With some dead it did worse: their answers could still make a quorum, so it waited up to 4 s for them, and every later look-up queued behind it.

**Tried.** Asking again for a second, after a failure, left one and three refusals. It could not help a look-up that had not failed.

**Fix.** While the roster changes, a look-up starts afresh every 100 ms, for up to 2 s, without waiting for the earlier tries (`replicated/changing.go`). Each try is a whole read of one roster's quorum, so it proves what it did before. A bid waits that long for its word.
With seed 1 the run above had six such refusals before, and none after. Seeds 2 to 4 had none either. Seed 2 first lost two slots for want of preferences, as it did before this fix, and passed on a later build.

**Tests.** `TestAStakedBidWaitsOutAChangeOfSeats` and `TestAStakedBidWaitsForNoDeadVoterAsSeatsMove`.

**What the first fix left.** `TestAStakedBidWaitsForNoDeadVoterAsSeatsMove` failed in about half of its runs under the race detector, and 3% without.
A failed look-up gave only one voter's error. If that was the dead voter's, the other's refusal for the change was lost, and nothing was tried again. The refusal now comes first.
