# T11: a delivered row's value was below or above the signed one (partly fixed)

**Found by** reading the code, and then shown by the tester of the core (a model), on running relays of 5c96102.

**How it showed.** The proposer signed 9 and the row said 5, when the serving relay was cut off for over 10 s. It signed 5 and the row said 9, when one relay was down.

**Cause.** A signed block has no value in it, and one block can be bid at several. The lowest report won, even if its relay could not rule out a better bid that only a silent relay knew to be valid.

**Fix.** Such a report is now an estimate, and of two estimates the higher wins. A relay remembers what it served, and raises an estimate that is below that.

**What is left.** The row can still be too high. The signed block is the same bytes at either value, and a relay that has just gone silent cannot be told from one that served the higher header and then died. Writing each served header to a quorum first would not settle it either, since anyone may ask for a header and only the proposer knows which it used. The higher bid was valid for the very same block, so the row never says more than the block was checked to pay.

A row stays too low if a voter stages a higher bid for the block, can no longer send by the time that it proves valid, serves it, and then dies or restarts. The survivors see just what they would if the bid had failed its simulation.
Simulating it again would not say whether it was served, and so would only turn this case into the first.

**Test.** `TestTheRelayThatServedABetterBidRaisesAnEstimate` and `TestARecordWaitsForEveryRelayWhileABetterCopyMayBeValid`. `TestTheRecordIsTheSignedValueThoughAnotherRelayIsDown` and `TestTheRecordIsTheSignedValueThoughOnlyADeadRelayKnewItToBeValid` are expected to fail.

**Failed attempts.** Ruling out a relay that nobody has heard for a while was rejected on paper: one whose replies are lost goes on serving for as long as it is fresh. Two fixes of the low case were built, and run in the simulator:

| Attempt | Result |
|---|---|
| After 10 s, record the best staged bid that nobody has withdrawn | The low case passed, but the row then had a value that the block does not pay: `TestAValueThatFailedSimulationIsNotRecordedThoughOnlyADeadRelayKnewThat` failed |
| Stage no bid for a block that the relay already knows | The row was still low when the two bids were sent within 200 ms, as the relay had not heard of the first. From 300 ms on the higher was no longer served. Every rebid would wait for its simulation before it is copied |

Not built: serving a staged bid only once a quorum is known to have heard that it is valid. That would end the low case. It adds a round trip before every such bid is visible, and needs a new proof of one winner for a date.

**Cost.** A row's value can rise once, when a cut heals.
