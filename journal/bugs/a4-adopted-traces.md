# A4: taking up trace retention made older history 410

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. Setting `retention` and `trace_retention` together made every slot older than the first expired.

**Cause.** The first tenure began where retention would next keep bids, even on a disk that had deleted nothing.

**Fix.** A disk that was filled before it had any retention starts its first tenure at the beginning. A voter also vouches as a first holder for all slots since its last refill whose rows it has.

**Test.** `TestTracesThatAreTakenUpLateCoverEveryBidThatWasKept`.

**Cost and what is left.** Slots that v0.6.0 has already disowned stay 410, since nothing on the disk shows that their rows are all there. See [the decision](../first-and-last-holders.md).

A second tester showed it again where a longer `retention` had already deleted some slots. `TestTracesThatComeWithAShorterRetentionCoverEveryBidThatWasKept` has that.
