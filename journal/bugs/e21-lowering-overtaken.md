# E21: a refused lowering does not end a higher bid that another relay is still checking (fixed)

**Found by** a tester (a model), on running relays of c3ed6385. It is what [M25](m25-held-to-a-lowered-bid.md) left.

**How it showed.** A builder sent 500 to one relay, whose simulator took 700 ms, and 60 ms later 100 to another, which refused it for the cap. The 500 was served for dates 520 to 670 ms after that refusal.
With the second relay killed after its answer, it was still on sale 3 s later.

**Cause.** A cut names a sequence and no value. So a relay cuts only for the higher bids that it knows of, and hears of another relay's once it is valid. Until then the lowering is in its memory alone.
If one relay has both bids, its cut comes before the higher one lands (`TestARefusedLoweringEndsABidThatItsRelayIsSimulating`).

**Test.** `TestARefusedLoweringEndsABidThatAnotherRelayIsSimulating`, which failed until the fix below.

**Failed attempts.** Each passed that test, and left an auction without a bid that nobody had lowered.

| A final refusal waited for a cut of | What failed |
|---|---|
| Every earlier bid | `TestARefusedReplacementEndsOnlyABidThatItLowers`. Builders that all raise past a cap would empty the auction, with no fault |
| Every earlier bid, unless one that is no higher is on sale | `TestRaisesThatOneRelayRefusesEndNoBidThatAnotherIsSimulating`. Cuts outrun simulations, so none of 20 valid bids was left. By the code, the bug also stays wherever a bid is spared |

A third was landed and undone. Where a refused offer needed a cut anyway, that reached up to its own sequence, or to the next bid known to be no higher. A tester (a model) then saw it end a valid lower bid that the relay had yet to hear of,
and leave the auction empty, even over one connection. `TestARefusedLoweringLeavesALowerBidThatAnotherRelayIsSimulating` fails with it.
In `TestARefusedLoweringEndsABidThatAnotherRelayIsSimulatingThoughALowerOneStands`, no such cut can end the higher bid and spare the lower.

**Not built.** The second cut could wait 800 ms, as a taken bid's does. Every such refusal would then be a second old, and an `abandoned_parent` may be false by then.

## The fix: a ceiling

A ceiling is a cut that names a value. It ends its builder's earlier bids that are worth more, whenever they come. A final refusal waits for a quorum to hold one. It replaces the cuts for known bids, and the wait for a quorum's news.

It is not a step of a lane, since a lane's steps are in one order and a ceiling spares some. Each relay turns it into the same plain cut for each step that it ends, so words, proof and streams needed no change.
Pulls name the ceilings, so a fresh relay has them all, and so does a checkpoint.

| Question | Choice | What lost, on paper |
|---|---|---|
| Who must know of it? | Every fresh relay, by gossip | Holders alone, which would refuse the copy or report it. A holder that restarts forgets which bids it has seen |
| A builder that raises past a limit needs a ceiling for each offer | A relay sends them at most every 100 ms. Past 16 it joins the two nearest in value that have no known bid between them | Joining the oldest, which keeps the lowest value for ever and ends every valid bid that takes longer than 16 offers. Refusing with `overloaded`, which hides the true reason |
| When does one that is implied go? | Once the other has counted for 300 ms | At once, which would let a late bid show until the newer stamp. Giving the newer the older stamp, which dates a replacement before it was sent |
| A parent with no auction | Up to eight get ceilings, in any slot that is announced or on sale. A voter that is asked writes that slot to its disk, so that it may vote. For any other parent the refusal waits until an earlier bid would have stopped waiting for it | Both were built. Ceilings without that write got no votes, and seed 500052000174 got `unavailable`. The wait alone missed a bid in a slot that only its own relay had heard of, in seed 1500077000063 |

So it is exact for up to 16 rising refusals while one bid is checked. Beyond that a bid at another relay may be ended though no offer lowered it. The builders' manual has always allowed that.
A bid can still outlive a refused lowering on a parent that gets no ceiling, if only its own relay knows the auction for over 500 ms and the refusing one hears of it later.

**Checks.** `P7-replaced` now holds every final refusal to its promise, and a quarter of the seeds' replacements are refused unread. `P7-stands` no longer lets a refused raise excuse a bid's end.

The new check found a second gap, in seed 750052000135. After the sale, a lowering on an abandoned parent got `abandoned_parent` and lowered nothing. It now gets `auction_closed` (`TestALoweringThatComesAfterTheSaleIsToldThatTheAuctionHasClosed`, which failed first).
Seed 500088000248 found a third. A refusal that waited was not counted as a task, so a roster change dropped it unanswered (`TestARefusalThatWaitsIsATask`, which failed first).

**On running relays.** With a 700 ms simulator, 500 went to one relay and 60 ms later 1 to another, which refused it and was killed. A third was then asked for 3 s. v0.6.1 served the 500 in 177 of 223 answers, and the fix in none of 202.
The refusal took 186 and 176 ms. That is one run of each.

**Cost.** A builder with 200 rising refusals a second, at two simulated relays, had up to 105 ceilings in hand. That adds 840 bytes to each pull.
