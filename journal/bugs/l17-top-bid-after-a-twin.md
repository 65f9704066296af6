# L17: `top_bid` stayed on a firm bid that a reorg had abandoned

**Found by** a developer (a model), looking for the frame that a tester had once missed after a reorg.

**How it showed.** A reorg kept the parent hash, and nobody had yet bid on the new root. Running relays answered 204, while their feed and a gateway's still showed the old root's 20.
Twelve rounds of random reorgs and bids showed it once, and no other lost frame.

**Cause.** A relay announced an empty auction only if the last leader was replaceable. A frame names no root, so subscribers could not tell.

**Fix.** An empty auction is announced whenever the last frame for its parent hash was another auction's.

**Test.** `TestAReorgThatKeepsTheParentHashEndsTheFirmLeader` fails without the fix.
