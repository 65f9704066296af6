# L24: a valid bid just before a refused one was called stale

**Found by** a tester (a model), on running relays and a gateway. It was never released.

**How it showed.** 10, 1000 and 2000 came within 10 ms, and the last was refused. The 1000 got `stale_sequence`, and every relay served the 10.

**Cause.** Only a batch's latest signature is checked. If that bid was refused, [only the lowest](m25-held-to-a-lowered-bid.md) of those that it hid had a turn.

**Fix.** The latest four that the refused bid does not lower have a turn too.

**Cost, and what is left.** A builder whose every bid is refused costs up to six checks a batch, where it cost two. A bid that is not the lowest, and has five or more refused ones after it in its batch, is still called stale. The manual lets a refused bid replace earlier ones.
To check them all would let such a builder's own lowerings wait behind thousands of checks.

**Test.** `TestARefusedReplacementHidesNoLowering` fails without the fix. It used to expect `stale_sequence` for one such bid.
