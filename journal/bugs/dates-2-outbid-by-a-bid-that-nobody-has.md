# A relay that was cut off said `outbid` by a bid that no other had (fixed)

**Found by** a tester (a model), on running relays of v0.7.0.

**How it showed.** A relay was cut off while it simulated a bid of 100. It called a bid of 90 `outbid`, which a gateway takes as final. The proposer got 3.

**Cause.** Staged receipts had come, so the bid entered that relay's register as it passed. Answers came from the register alone.

**Fix.** Every `outbid` goes through `admission/beaten.go`. It waits until a quorum has answered a pull that left after the better bid came. A peer may hold a pull for 70 ms, so that is added.
A rule for the entry relay alone was not built: a whole region that is cut off shares the bid, and so does one that can hear but not send.

That alone took the median `outbid` of the default scenario from 71 to 244 ms, so that its last round of headers came too late to test P5. So voters' words now prove it too, once every quorum has echoed a stored, firm, better bid. That gave 95 ms.
Before Gloas no proof is needed, since staged receipts do not count.

**Cost.** From Gloas on, a bid that only a new bid beats waits for those words, or beneath a replaceable leader for the round trip. One that an older bid beats is answered at once.

**Test.** `TestNoBidIsOutbidByOneThatOnlyACutOffRelayKnows`, and a mutant.
