# With a round trip of over 1 s, no block could claim its slot

**Found by** a tester (a model), on running relays.

**How it showed.** Each link took 500 ms longer each way after the header. Every voter answered, and no envelope followed.

**Cause.** A vote counted for 1 s from when it was asked for.

**Fix.** A vote that is on its voter's disk counts for 6 s. [The decision](../synced-votes.md) has the rules that keep that safe, the options that lost, and the cost.

**Tests.** `TestABlockIsReleasedThoughEveryRoundTripTakesOverASecond` and `TestVotersWhoseOldVotesStillCountReleaseNoOtherBlock`, with mutants.
