# F6: caps were refused as an epoch starts (fixed)

**Found by a model tester.** Builder preferences for the next epoch got 503 as an epoch started, for up to 3 s. A client that did not try again had no cap, and its terms were not stored.

**Cause.** The request did not wait for the duties, whose poll woke by the relay's clock and picked its epoch by `SlotNow`.

**Fix.** `CheckProposer` waits up to 2 s for duties that have the slot, and the cap is stored even if its client hangs up meanwhile. In an epoch's last slot the poll looks at `SlotNow` every 10 ms.
A node that refuses the next epoch's duties, as one does whose clock is behind, is asked again every 250 ms for the first eighth of a slot.

**Not chosen.** Letting a request wake the poll. Anyone can sign auth for a key of their own, and each reading can cost a node an epoch transition.

**Tests.** `TestTheNextEpochsProposersAreKnownAsAnEpochStarts`, and the two `cap-at-epoch-start` cases.
