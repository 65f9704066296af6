# O7: past slots' tiles said "no bid" of sold slots, or a value that was not sold

**How it showed.** A tester (a model) saw the first after an outage of a region, and the second with replaceable bids.

**Cause.** A tile showed the last leader in the relay's own record as the slot's result.

**Fix.** It shows the ledger's sale. With none, it says "best" before the last leader's value, or "no bid seen".

**Test.** `TestThePageShowsWhatWasSoldAndWarnsOfACutTowardsItsRelay`, in Chromium.
