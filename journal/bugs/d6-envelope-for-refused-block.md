# D6: nodes that refused a block were sent its envelope

**Found by** a tester of Gloas (a model).

**How it showed.** Nodes answered an invalid block with 202, or with a reason that had the word "already" in it, and were then sent the payload.

**Cause.** One verdict stood both for a block that a node held and for one that it only seemed to know.

**Fix.** An envelope follows only a 200, or a look-up that finds the block. A node that may be importing it is polled for 300 ms.

**Tests.** `TestEnvelopeVerdicts`. Two of its rows had expected an envelope for a block that the node did not hold, and now have the node hold it.

**Failed attempts.** None.

**Cost.** Up to 25 ms when a node is still importing the block.
