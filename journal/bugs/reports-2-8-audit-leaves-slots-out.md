# reports-2 8: `audit-proposer` leaves out slots that its beacon node lacks (fixed)

**Found by** a tester (a model). With a node that had begun from a later checkpoint, it gave one row of four, and exit 0.

**Cause.** Any 404 was taken for an empty slot.

**Fix.** The node must show a block at or before the range's start, and its head must be past the range or near the present. A first try sought the head by slot too, and failed on the devnet's chain, which answers by slot only for sold blocks. Otherwise the command fails, and names the slots.

**Cost.** None.

**Test.** `TestANodeThatLacksBlocksIsNotTakenToHaveEmptySlots`.
