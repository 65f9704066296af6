# A7: wiped voters vouched for slots that they never had

**Found** by an independent tester, a model, on three unchanged relays of eb72a14f. After `retention` was lengthened and two voters were wiped in turn, acknowledged bids got `200 []` and `unknown_bid`.

**Cause.** A new disk judged what had expired by its own setting.

**Fix.** After each refill or change of roster, a relay asks the voters how far they have deleted. It keeps the slot before which no quorum has bids, and answers for earlier ones as if it had deleted them itself. The question is an ordinary ledger query, which v0.6.0 answers.

**Test.** `TestWipedVotersLearnWhatAShorterRetentionDeleted`. `TestOneVotersRetentionIsNotPassedOn` guards against taking the highest answer, which would spread one voter's mistake.

**Cost and what is left.** One query to each voter. Two gaps are known from reading, and were not run. What only the lost disk and a minority had deleted is not learnt. `REPAIR` does not wait for the answers.
