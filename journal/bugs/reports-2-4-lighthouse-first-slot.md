# reports-2 4: with Lighthouse a new builder's first active slot is not sold (fixed)

**Found by** a tester (a model). It gave mock nodes the form of Lighthouse 9.0.0's fork choice, and every relay refused that slot.

**Cause.** Lighthouse gives the unrealized finalized epoch inside a checkpoint.

**Fix.** That form is read too.

**Cost.** By its source, Lighthouse refuses a gossiped bid in that slot, so only proposers that ask get one.

**Test.** `TestWhatABranchFinalizesNextIsReadInEachClientsForm`.
