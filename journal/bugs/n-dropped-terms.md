# A relay named a past slot's winner without that slot's terms (fixed)

**Found by** the simulator's `informed` check, in seed 500000300689 at e89a4150.

**How it showed.** During a roster change and after a cut of 6.5 s, a voter announced a top bid for a slot that had begun 8 s earlier. It lacked terms that a quorum had stored. A proposer would have been told `too_late`.

**Cause.** The nodes of a relay's rosters share one board of notices. At a second relay, the new roster's node had moved the board to slot 8, while the old one's window still began at slot 1.
The old node's reply passed on a third relay's freshness for slot 2, with none of that slot's terms. The first guess was that the serving voter's own board had moved. It had not, though nothing prevented that either.

**Fix.** A page of notices says from which slot its sender keeps terms, and the reply makes nobody fresh for an earlier one. A relay also names no winner for a slot that has left its own board.
Raising the reply's `VouchesFrom` would have needed no new field, but recovery reads that too.

**Tests.** `TestAReplyMakesNobodyFreshForASlotWhoseTermsItsSenderHasDropped` and `TestNoWinnerIsNamedForASlotThatHasLeftTheBoard` fail without the fix. The seed passes on e89a4150 with it.
