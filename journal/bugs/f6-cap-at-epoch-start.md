# F6: caps are refused as an epoch starts

**Found by a model tester.** Builder preferences for the next epoch get 503 as an epoch starts, for up to 3 s. A client that does not try again has no cap, and its terms are not stored.

**Cause.** The request does not wait for the duties, whose poll wakes by one clock and reads by another.

**Open.** No fix has been tried. `TestTheNextEpochsDutiesAreGivenAsAnEpochStarts` is expected to fail.
