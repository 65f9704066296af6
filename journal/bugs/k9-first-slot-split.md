# K9: a roster change overtook one with a distant first slot

**Found by** a tester of roster changes (a model), on running relays of 5c96102.

**How it showed.** Version 2 was agreed with a first slot a day ahead. Version 3 was made from it and installed while two of version 1's three voters were cut off.
It took over at once, and version 1 served on beside it: a stale header, and two blocks in one slot.

**Cause.** Version 2's voters proposed a first slot for their successor that lay before their own. Version 1's voters had promised nothing about those slots.

**Fix.** `handover.proposal` offers no slot before the roster's own first. Voters also back no file until the roster in force has taken over and is repaired,
which was already so after a move of seats. Without that, two changes in a row could drop every holder of a bid. See also [K12](k12-first-slot-seats.md).

**Tests.** `TestNoSuccessorIsOfferedASlotBeforeTheRostersOwnFirst`, `TestASecondChangeWaitsUntilTheFirstIsRepaired` and `TestADistantFirstSlotIsNotOvertakenAndCanBeCorrected`
all failed before the fix. The simulator now draws distant first slots and changes that overlap in one seed of a hundred. Before the fix 17 of the first 30 such seeds broke
`one-roster`, and 2 served a stale header. After it 100 of 100 passed.

**Failed attempts.** None.

**Cost.** A second change waits for the first one's audit, which reads every slot's index. After a restart a voter must audit again before it backs a change.

**The first case.** Its set-up waited for version 3 to take over, which the fix forbids. The changed case demands that the old quorum serves and the other side refuses.
It fails on 5c96102 and passes now. A second tester (a model) accepted it, and added cases with a near first slot and with a change that 5c96102 had agreed. Both pass.
