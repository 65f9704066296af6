# F9: a request that was held up undid confirmed terms (fixed)

**Found by a model tester,** as two leads from reading the code. A unit test then showed both, and another tester showed the first on running relays.

**How it showed.** A batch goes on after its 503, and a relay may pause between reading a token and writing. Meanwhile a sidecar repeats the old terms, perhaps under a new token, and gets 200. The first request then lands, and wins.

**Cause.** A repeat takes no new date, so it beats only the changes whose [reservations](f2-undone-terms.md) it has read.

**Fix.** After reserving, a change checks that its token still stands and that its sender still waits. A first version went only by the 10 s, and missed a sidecar that had hung up during a pause. Whatever comes after that check reads the reservation.
A batch that outlives its answer still gives terms to validators that have none, under the lowest date.

**What the first fix missed.** A third tester showed two more ways on running relays. Those first terms had the date of their reading, and beat a change that was under way.
And terms that [wait with a cap](f6-cap-at-epoch-start.md) went on without their sender. Both now follow the same rule, so a client that hangs up on its builder preferences keeps its cap, but may not change its terms.

**Also.** Unchanged terms for 100,000 validators needed 49 rounds of two round trips, so over links of 180 ms the first batch at a relay always got 503. Sixteen stages now run at once, in place of four. 10,000 take 0.9 s on a fake clock.

**Tests.** `TestAnAbandonedRequestBeatsNoValidatorsFirstTerms`, `TestARequestThatWasHeldUpUndoesNothing`, `TestABatchThatOutlivesItsAnswerStillSetsNewValidatorsTerms` and `TestTheLargestBatchOfUnchangedTermsIsConfirmedInTime`.

**Cost.** A change by token takes one more round trip. One that outlasts its sidecar's patience is finished by later batches, whose stages run in random order.
A request that lies unread in a paused relay's socket has had no answer, and counts from when it is read.

**A fourth way.** Another tester (a model) showed it on running relays, with a `POST` of terms that had a body. The relay never read that, and so never saw its sender hang up. It now does:
see `TestARequestForTermsEndsWithItsSenderThoughItHasABody`.

**Across roster changes.** A copy of the tester's fault run sent only delegated auth, and changed the voters nine times in 50 slots, beside kills, pauses, cuts and nine wipes.
No confirmed terms were lost or stale in 466 reads, no replaced token got 200 in 112 tries, and none of 1,399 wrong grants was served.
