# X10: a slot's story said `delivered` of a block that the chain passed by

**How it showed.** A model read it in the code. The next slot builds on a late block that was never one of this slot's parents.

**Cause.** A block counts as orphaned only if the next slot builds on a known parent of its own slot.

**Failed attempt.** Call it orphaned if the next slot has parents, and it is none of them. The devnet's scripted chain never builds on a sold Fulu block, since its builders sign ahead.
So every slot that it sold was called missed, and two end-to-end tests failed. That was undone.

**Fix.** If the next slot does not build on a sale, each relay asks its nodes near the slot's end which execution block they have for it. Real and scripted nodes can both answer that.
The slot is missed if some node had another or none, and no node had the one sold. That also covers a rival block of the same proposer.

**Test.** `TestABlockIsMissedIfTheNextSlotBuildsOnALateOneThatWasNeverAParent`.

**Cost.** Up to three requests to a beacon node for such a slot. A slot's record has one more field, which v0.6.0 ignores.
