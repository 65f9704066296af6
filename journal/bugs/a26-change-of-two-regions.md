# A26: one change that replaced two of five voters ended traces

**Found** by a tester, a model, on running relays. A third had been wiped before, and `REPAIR` was 0. 3 of 3 slots got 410.

**Cause.** Mending kept a margin of one region, and a change may remove any minority.

**Fix.** A list is mended once the loss of any minority of regions would end it.

**Test.** `TestAListIsFrailIfOneChangeOfRosterCouldEndIt`. `TestMendingDoesNotCountOnASilentDisk` has one blank voter fewer, to stay at the margin.

**Cost.** With five regions of one voter, each wipe now fetches the old lists, as it did with three.
