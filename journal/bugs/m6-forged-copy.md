# M6: a stranger's forged copy was charged to its builder

A tester (a model) found this on eb72a14f, with unchanged relays and mock nodes.

- **Showed:** A copy with one changed blob proof put an honest builder on hold, or in debt.
- **Cause:** The simulator's verdict could beat the relay's own check of the unsigned blobs.
- **Fix:** A verdict counts only once the payload is whole and its blobs have passed. [M5](m5-debt-for-valid-block.md) ends the false debts that are stored.
- **Test:** `TestForgedBlobsAreNotTheSimulatorsToJudge`.
- **Cost:** A refusal waits for the blobs' check.
- **Stored holds:** A relay that starts ends the forfeits that v0.6.0 took for blobs. `TestAForfeitForBlobsThatNobodyCheckedIsEnded` shows that.
