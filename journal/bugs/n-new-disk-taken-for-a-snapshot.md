# A new disk was taken for a snapshot during a roster change

**Found by** the simulator (seed 400040448 at d4389a9).

**How it showed.** A voter came back with an empty disk and the next roster file, while another voter was down. It lost power within a second, and on its next start took its folder for a snapshot.
It then had to recover under the next roster too. That costs time, and no data or answer.

**Cause.** A new folder raises its own mark to the highest slot that peers know of, so that what they remember of the lost disk is not held against it.
The mark spans all rosters, but that slot was kept for each. The voter became the next roster's witness on what it had heard under the present one, with a mark of zero.

**Fix.** What is heard under any roster in which the relay is no witness counts for the mark. What it hears as a witness does not, since that folder may yet prove to be a snapshot.

**Tests.** `TestAWipedDiskIsNoSnapshotThoughItStartsWithTheNextRosterInstalled` failed before the fix, and the seed passes with the same faults. A tester of the fix (a model) then showed it on running relays: in 3 of 3 runs at d4389a9, and in 0 of 3 with the fix.

**Failed attempts.** None.

**Cost.** None.
