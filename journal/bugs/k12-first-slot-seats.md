# K12: a distant first slot stopped all seats from moving

**Found by** a tester of roster changes (a model), on running relays of 5c96102.

**How it showed.** With a change planned for the next day, two voters died 40 s apart. Neither seat moved to its ready follower, and the network stopped.

**Cause.** The voters agreed on the file at once. A roster has one successor, so no seating could follow it until the first slot.

**Fix.** Voters back a file only once its first slot is within 8 of the newest auction. Until then it is only a candidate, and can be withdrawn or made again.

**Tests.** `TestSeatsMoveWhileADistantChangeWaits` failed before the fix. The mutant "no change is agreed long before its first slot" removes the rule.

**Failed attempts.** None.

**Cost.** Status shows the new version only from about ten slots before it takes over, and until then a note with the first slot.
A change that an earlier release has already agreed stays agreed, so seats wait for its first slot.
