# Y1 and Y2: "no bid" just after a reorg (open)

**Found by** a reader (a model), in the [count of sales](../selling.md#a-second-count). Late reorgs left 13 of 2,900 slots unsold. Y2, the [2.16% of a burst](lanes-no-bid.md#the-full-scenario) with no replaceable bid, also came only in slots with a reorg.

**Cause.** The first bid on a new parent needs 110 to 150 ms on the links alone. A request dated before then truly has no winner.

**Test.** `TestAProposerGetsABidThatCameJustAfterALateReorg` is expected to fail.

**Not tried.** A date's winner could be the first that any moment has in the next 200 ms. That is still a function of the words, but relays must all start to use it in one slot, so it needs a new level.
It would also delay every true "no bid" by 200 ms, which is the whole of a proposer's allowance. A stream or `headerDelay` already gets the later bid.
