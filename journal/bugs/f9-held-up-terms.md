# F9: a request that was held up undid confirmed terms (fixed)

**Found by a model tester,** as two leads from reading the code. A unit test then showed both, and another tester showed the first on running relays.

**How it showed.** A batch goes on after its 503, and a relay may pause between reading a token and writing. Meanwhile a sidecar repeats the old terms, perhaps under a new token, and gets 200. The first request then lands, and wins.

**Cause.** A repeat takes no new date, so it beats only the changes whose [reservations](f2-undone-terms.md) it has read.

**Fix.** After reserving, a change checks that its token still stands and that its sender still waits. A first version went only by the 10 s, and missed a sidecar that had hung up during a pause. Whatever comes after that check reads the reservation.
A batch that outlives its answer still gives terms to validators that have none.

**Also.** Unchanged terms for 100,000 validators needed 49 rounds of two round trips, so over links of 180 ms the first batch at a relay always got 503. Sixteen stages now run at once, in place of four. 10,000 take 0.9 s on a fake clock.

**Tests.** `TestARequestThatWasHeldUpUndoesNothing`, `TestABatchThatOutlivesItsAnswerStillSetsNewValidatorsTerms` and `TestTheLargestBatchOfUnchangedTermsIsConfirmedInTime`.

**Cost.** A change by token takes one more round trip. One that outlasts its sidecar's patience is finished by later batches, whose stages run in random order.
A request that lies unread in a paused relay's socket has had no answer, and counts from when it is read.
