# M23: dates are refused for about 100 ms as a pledge fails (open)

**Found by** a tester of the core (a model), on running relays. It came with the fix of [M3](m3-failed-block-still-served.md), which is kept: v0.6.0 sold the failed block for those dates.

**How it shows.** A firm bid is saved, and a higher pledge fails. Of rounds 10 ms apart, 7 to 10 were refused by all five relays, in 3 of 3 slots.

**Cause.** A relay stops selling the pledge as soon as it knows of the failure. The cut counts only from when every voter should have it.

**Fixed for requests with no date.** They get the best bid that has passed, as a stream does. See `TestARequestWithNoDateIsServedAsAPledgeFails`.

**Failed attempt.** Voters passed the pledge over as soon as each heard of the forfeit. On five running relays, 4 to 7 rounds were still refused by all, against 7 or 8. Their words for those dates had left before the news came. That was not kept.

**What no fix removes.** One relay may serve the pledge for a date just before it fails, and another be asked for that date just after. The second must refuse, sell a block that it knows to be bad, or break P5.
Dates that nobody served could be saved, if each pledged header first had a quorum note its date. That adds a round trip to all of them, and was not built.

**Test.** `TestNoDateIsRefusedAsAPledgeFails` is expected to fail.

The [changes to headers after a loss](../headers-after-a-loss.md) do not touch this, and nothing further was tried with them. Its test still fails.
