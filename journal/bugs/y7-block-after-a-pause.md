# Y7: a relay that was catching up refused a signed block

**Found by** a tester (a model). A relay that woke from a pause of 10 s took 1.8 s to rejoin on overloaded cores, and refused a signed block meanwhile.

**Cause.** A block waited 400 ms for news of its auction, even at a relay that knew it was behind. That was read in the code, as the run was not kept.

**Fix.** While the relay cannot say whether the auction exists, the block waits for up to 3 s, which is as long as a delivery is tried.

**Test.** The case "a relay catching up" of `TestAuthenticate` fails without the fix.

**Cost.** A relay that is cut off, and has not heard of the auction, refuses a block after 3 s in place of 400 ms.

The same tester once missed a `top_bid` frame after a reorg. That run was not kept, but random reorgs showed [one way to lose one](l17-top-bid-after-a-twin.md).
