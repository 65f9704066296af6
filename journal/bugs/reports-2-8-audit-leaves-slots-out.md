# reports-2 8: `audit-proposer` leaves out slots that its beacon node lacks (fixed)

**Found by** a tester (a model). With a node that had begun from a later checkpoint, it gave one row of four, and exit 0.

**Cause.** Any 404 was taken for an empty slot.

**Fix.** The node must have a block within 64 slots before the range, and one at its end or near the present. Otherwise the command fails, and names the slots.

**Cost.** None.

**Test.** `TestANodeThatLacksBlocksIsNotTakenToHaveEmptySlots`.
