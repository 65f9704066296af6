# X10: a slot's story said `delivered` of a block that the chain passed by

**How it showed.** A model read it in the code. The next slot builds on a late block that was never one of this slot's parents.

**Cause.** A block counted as orphaned only if the next slot built on a known parent of its own slot.

**Fix.** It is orphaned if the next slot has parents, and it is none of them.

**Test.** `TestABlockIsMissedIfTheNextSlotBuildsOnALateOneThatWasNeverAParent`.
