# M22: a relay that had missed the stake's stop took staked bids (fixed)

**Found by** a tester (a model), who read the code.

**How it showed.** In a test of three tables, a relay that was not told of a stop on another branch admitted a staked bid.

**Cause.** The stake's book was read from a quorum only before a refusal.

**Fix.** A staked bid is admitted only on a read that began in the last second.

**Test.** `TestARelayThatMissedAStopTakesNoBidOnTheStake`.

**Cost.** The first staked bid after a quiet second waits for a round trip. While they keep coming, a relay reads ahead twice a second.
