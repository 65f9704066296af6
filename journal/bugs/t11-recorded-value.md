# T11: a delivered row's value was below or above the signed one (the low half is fixed)

**Found by** reading the code, and then shown by the tester of the core (a model), on running relays of 5c96102.

**How it showed.** The proposer signed 9 and the row said 5, when the serving relay was cut off for over 10 s. It signed 5 and the row said 9, when one relay was down.

**Cause.** A signed block has no value in it, and one block can be bid at several. The lowest report won, even if its relay could not rule out a better bid that only a silent relay knew to be valid.

**Fix.** Such a report is now an estimate, and of two estimates the higher wins. A relay remembers what it served, and raises an estimate that is below that.

**What is left.** The row can still be too high. The signed block is the same bytes at either value, and a relay that has just gone silent cannot be told from one that served the higher header and then died. Writing each served header to a quorum first would not settle it either, since anyone may ask for a header and only the proposer knows which it used. The higher bid was valid for the very same block, so the row never says more than the block was checked to pay. A row stays too low if the one relay that knew a staged bid to be valid serves it, and dies before any peer hears so. No survivor can tell that bid from one that failed its simulation.

**Test.** `TestTheRelayThatServedABetterBidRaisesAnEstimate` and `TestARecordWaitsForEveryRelayWhileABetterCopyMayBeValid`. `TestTheRecordIsTheSignedValueThoughAnotherRelayIsDown` is expected to fail.

**Failed attempts.** Ruling out a relay that nobody has heard for a while was rejected on paper: one whose replies are lost goes on serving for as long as it is fresh.

**Cost.** A row's value can rise once, when a cut heals.
