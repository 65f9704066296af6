# F2: a change that had failed undid confirmed terms

**Found by a model tester.** A change got 503 in a cut. The sidecar's terms then got 200, and lost to it when the cut ended.

**Cause.** A writer could not see a failed write on a minority. A repeat kept its old date, and any other change relied on the clocks.

**Fix.** A quorum reserves each date first, for tokens and the list too: see [the decision](../order-of-terms.md).

**Test.** `TestAChangeThatFailedUndoesNoLaterOne` cuts a writer with a fast clock off at each of its steps.

**Cost.** A change takes one more write to a quorum. A repeat reads one more key, and still writes nothing.
