# M23: headers are refused for about 100 ms as a pledge fails (open)

**Found by** a tester of the core (a model), on running relays. It came with the fix of [M3](m3-failed-block-still-served.md), which is kept: v0.6.0 sold the failed block for those dates.

**How it shows.** A firm bid is saved, and a higher pledge fails. Of rounds 10 ms apart, 7 to 10 were refused by all five relays, in 3 of 3 slots.

**Cause.** A relay stops selling the pledge as soon as it knows of the failure. The cut counts only from when every voter should have it.

**Considered.** A relay that has not heard may already have served the pledge for such a date, so to serve the next best would break P5. To serve the pledge is M3 again.
A request with no date could wait for the cut. That is not built.

**Test.** `TestNoDateIsRefusedAsAPledgeFails` is expected to fail.
