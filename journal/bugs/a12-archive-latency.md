# A12: a healthy bucket was too slow for a first read-back

**Found** by an independent tester, a model, on unchanged relays of eb72a14f. At 150 ms a request, a bid whose pieces lay all over a pack of 72 MB got 503.

**Cause.** Its parts were fetched one after another, after a second search of the slot.

**Fix.** Eight parts are fetched at once, and only as far as the bid uses them. A read goes by the search before it. That read-back now takes 1.2 s.

**Test.** `TestAScatteredBidTakesFewRoundTrips`.

**Failed attempt.** Keeping each search for 10 s let later read-backs succeed without asking the bucket at all, which the tester's case rejects.
