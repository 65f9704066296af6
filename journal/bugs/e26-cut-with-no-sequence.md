# E26: a peer's cut with no sequence made a node panic

**Found by** [fuzzing](../fuzzing.md). By the code no relay sends such a cut.

**Cause.** `MergeCut` put a cut with sequence 0 and no pledge in a lane, where it passed for a firm bid. The next pull then panicked.

**Fix.** `MergeCut` takes only what `IsCut`.

**Test.** `FuzzMessages/cut-with-no-sequence`, which panicked without the fix.
