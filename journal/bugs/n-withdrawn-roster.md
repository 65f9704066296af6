# Withdrawing or correcting a change during its vote stopped the network

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** With no fault, the old file or a corrected one was installed at a quorum in the few hundred milliseconds in which the vote on version 2 ended.
Version 2 was chosen, and from its first slot every relay refused until `tollgate recover --lost-disks`. No bid was lost.

**Cause.** A relay kept its record of a dropped roster only if it dropped that for its successor (see `n-dropped-roster.md`). Otherwise it took the roster up again as no witness, and such relays were a quorum.

**Fix.** The record of any dropped file is kept, and saved with the last roster in hand. Dropping a seating leaves it alone, and so does dropping the file that makes way for it, such as the correction.
It is still deleted in the save that takes the roster up again, and in a folder that is a copy or that a peer shows to be old. An heir that was named since the drop counts as before.

**Tests.** `TestAChangeThatIsTakenBackDuringItsVoteNeedsNoOperator` fails without the fix, both for a withdrawal and for a correction. `TestAWithdrawnRosterGoesOnFromItsOwnRecord` has the restart and the copy.
`TestOnlyAFolderWithAnHeirMakesAWitnessUnderAMissedRoster` demanded that a withdrawn roster make no witness. It now demands that of a roster whose record has given way to another's.
On three running relays the tester's case failed before the fix. With it the withdrawal, the correction and two controls pass.

**Failed attempts.** None. The overlap seeds were not taught to withdraw, since new draws would change what the existing seeds play.

**Cost.** After a withdrawal `voter.json` keeps one `Dropped` until the next. Only one record is kept. So a quorum that drops two more files in turn, before it hears that the first was agreed, still refuses and needs that command.
