# K3: a pack whose reads failed still counted as a copy

**Found by** a tester of storage (a model), on running relays of 5c96102.

**How it showed.** Reads of one voter's packs returned EIO. `REPAIR` stayed 0, and after another voter was wiped 9 to 12 of 27 bids could not be read back.

**Cause.** Only corrupt bytes made the store drop a bid. Inventories came from the index alone.

**Fix.** The store marks a pack whose read fails. Its bids are listed as unreadable, count as no copies, and are replaced by `Put`. They stay in the index and are tried as a last source, so a fault that passes destroys nothing. A scrub that reads the pack clears the mark.

**Tests.** `TestPacksWhoseReadsFailAreRestored`, `TestALastCopyOutlivesReadsThatFailForAWhile` and `TestACopyThatCannotBeReadIsNoCopyButIsTriedLast`.

**Failed attempts.** None.

**Cost.** One bad sector has the whole pack copied again. A bid whose only copy cannot be read keeps `REPAIR` above 0. A bad sector that nothing has read yet is still found only by the scrub.
