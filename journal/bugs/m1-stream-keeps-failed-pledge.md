# M1: a bid stream left its proposer with a failed pledge

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** The only bid failed 780 ms before the deadline. The proposer signed it and missed the slot.
- **Cause:** Streams sent pledges at every look, and took them back by a close code that real clients do not read.
- **Fix:** Every look but the last asks for the best bid that has passed. The last is a dated request like any other, so P5 holds.
- **Test:** `TestAQueryForPassedBidsLeavesOutPledges`. Only the tester's case covers the relay's use of that query.
- **Cost:** A pledge reaches a stream a simulation later. Not changed: a client still keeps a replaced bid that no other follows, or one whose parent is abandoned after it was sent.
- **Why those stay:** A replaced bid is valid and is delivered, like any header that was served before its replacement. Sending only firm bids early would hide every builder that replaces its bids. A bid on an abandoned parent fits no block on the new one.
