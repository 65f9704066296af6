# A relay that was cut off refused Gloas bids for good on an old cap or an old stop

**Found by** a tester of the core (a model), on running relays of 8308162.

**How it showed.** During a cut the proposer's cap was confirmed elsewhere, or an operator resumed the stake. The relay answered valid bids with `payment_not_counted` or `stake_refused`, until 150 ms after the cut.

**Cause.** Both refusals read the relay's own copy of a table, whatever its age. The fix of T13 had left these two tables out.

**Fix.** They rest on a quorum's word of the last second. Without one, the bid waits outside the queue for a look-up and is judged again, or gets `unavailable`.

**Tests.** `TestARelayThatIsCutOffRefusesNoPaymentForGood`, which fails without the fix.

**Failed attempts.** None.

**Cost.** Such a refusal can take a round trip to most regions. Bids that are not refused wait for nothing.
