# X10: a slot's story said `delivered` of a block that the chain passed by (open)

**How it showed.** A model read it in the code. The next slot builds on a late block that was never one of this slot's parents.

**Cause.** A block counts as orphaned only if the next slot builds on a known parent of its own slot.

**Failed attempt.** Call it orphaned if the next slot has parents, and it is none of them. The devnet's scripted chain never builds on a sold Fulu block, since its builders sign ahead.
So every slot that it sold was called missed, and two end-to-end tests failed. That was undone. The fix needs a question that both real and scripted nodes can answer, such as whether the block's root is canonical.

**Test.** `TestABlockIsMissedIfTheNextSlotBuildsOnALateOneThatWasNeverAParent` is expected to fail.
