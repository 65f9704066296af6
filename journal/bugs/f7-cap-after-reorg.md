# F7: after a reorg the true proposer gets `wrong_proposer`

**Found by a model tester.** Just after a reorg that changes the next epoch's proposers, a true proposer's cap and terms can get `wrong_proposer`.

**Cause.** The old duties count as current until they have been read again.

**Open.** No fix has been tried. `TestNoAbandonedBranchsDutiesAreGivenAfterAReorg` is expected to fail.
