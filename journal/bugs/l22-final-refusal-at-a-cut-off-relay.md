# L22: a relay that had missed an auction refused a lowering for good

**Found by** a tester (a model), on running relays and a gateway.

**How it showed.** A gateway's first relay was cut off before the auction opened, so 1000 was stored at its second. A bid of 10, of a type that is refused, then got 400 from the first in 3 ms. The 1000 was served to the end.

**Cause.** A final refusal [waits for a quorum's news](m25-held-to-a-lowered-bid.md), but not if the relay knew of no auction on that parent. Without that news it cannot know that there is none.

**Fix.** The exception is gone. A relay that is cut off answers `unavailable`, and the gateway tries another.

**Cost.** A flawed replacement on a parent that nobody has announced is refused a round trip later.

**Test.** `TestARelayThatHasMissedAnAuctionRefusesNoLoweringForGood` fails without the fix.
