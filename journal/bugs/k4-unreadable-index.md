# K4: an index that could not be read counted as audited

**Found by** a tester of repair and seats (a model), on running relays of 5c96102.

**How it showed.** One voter's index returned EIO for 10 s while another came back empty. `REPAIR` fell to 0, the first was wiped, and 12 to 16 of 20 bids were lost.

**Cause.** A failed listing was answered as an empty inventory that covered every slot.

**Fix.** The inventory says that it failed. The auditor plans without that voter, sets the slots aside, and counts them as pending until they are listed.

**Tests.** `TestAnIndexThatCannotBeReadStaysPending` and `TestALastCopyOutlivesReadsThatFailForAWhile`.

**Failed attempts.** None.

**Cost.** An index that never reads again keeps `REPAIR` above 0 until its relay is stopped.
