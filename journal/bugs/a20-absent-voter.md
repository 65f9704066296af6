# A20: a voter that was away vouches for slots that expired meanwhile

**Open.** An independent tester, a model, showed it on unchanged relays. A voter was down while some slots were bid and expired, and came back with a longer `retention`. It said `unknown_bid`, and after another's wipe the lists were `200 []`.

**Cause.** It has deleted nothing, and so passes for a voter that keeps those slots. [A7](a7-longer-retention.md)'s fix asks only after a refill or a change.

**Not tried.** Ask at each start too, and count as keepers only voters that show a bid of that age.

**Test.** `TestAVoterThatWasAwayVouchesForNoSlotThatExpiredMeanwhile` is expected to fail.
