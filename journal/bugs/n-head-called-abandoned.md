# The chain's head was called `abandoned_parent` during a gap in the stream

**Found by** a tester of the core (a model), on running relays.

**How it showed.** A relay's stream dropped twice in one slot, with a reorg in the second gap. Until it opened again, headers and bids on the new head got 400 `abandoned_parent`, in 5 slots of 5.

**Cause.** Look-ups went on in the gap. The new head was judged against the one from before the gap, which could not descend from it.

**Fix.** While a feed does not know its node's head it asks only for the old head's ancestors, and drops any other answer that was on its way.

**Tests.** `TestANewHeadIsNotJudgedAgainstTheHeadFromBeforeAGap`, which failed before the fix. The simulator's nodes answer no look-up in a gap, so it could not find this.

**Failed attempts.** A second tester (a model) showed the same with a stream that was open, but late or stalled. A block that the node calls canonical, and that no event has reached, is now asked for again
and not judged (`TestACanonicalBlockThatNoEventHasNamedOutrunsTheStream`). Both of that tester's cases pass.

**Cost.** None.
