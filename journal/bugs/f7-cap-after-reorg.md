# F7: after a reorg the true proposer got `wrong_proposer` (fixed)

**Found by a model tester.** Just after a reorg that changed the next epoch's proposers, a true proposer's cap and terms got a final refusal.

**Cause.** The old duties counted as current until they had been read again.

**Fix.** A node's duties are doubted from a change of branch until a reading that began after it. Only undoubted duties of the relay's own nodes refuse for good, so borrowed ones never do. Otherwise the request waits, as in [F6](f6-cap-at-epoch-start.md).

**Tests.** `TestNoAbandonedBranchsDutiesRefuseAProposer`, and the case `cap-after-reorg`.

**Cost.** A relay with no working node answers a wrong proposer with 503 after 2 s. A relay whose own nodes have yet to see a reorg still judges by their branch.
