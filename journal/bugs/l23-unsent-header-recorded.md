# L23: a header that a stream never sent was recorded as served

**Found by** a tester (a model), by reading. A unit test showed it, and it was not tried on running relays. It came with the fix of [E9](e9-firm-bid-called-replaced.md), and was never released.

**How it showed.** A stream had no winner at its last moment, and a new bid landed just after. The stream closed without sending it, but had been served it. The slot's story and a delivered row's value both go by what was served.

**Cause.** To choose its reason for closing, the stream made one more request for a header.

**Fix.** It only asks whether there is a bid, which signs and records nothing.

**Test.** `TestAStreamIsServedNoBidThatItWillNotSend` fails without the fix.
