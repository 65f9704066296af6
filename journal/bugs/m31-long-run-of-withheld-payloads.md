# M31: after nine Gloas blocks with no payload, the parent's gas limit was not found

**Found by** a tester (a model), by reading. A unit test showed it, and it was not tried on running relays.

**How it showed.** The look-up said that the parent beacon block holds another execution block. With no simulator, bids that change the gas limit are then refused.

**Cause.** The search gave up after nine blocks, so that a wrong parent hash could not send it down the whole chain.

**Fix.** Every block in such a run names the wanted one as its `parent_block_hash`. Only the blocks that do not count toward the bound.

**Cost.** Two requests to a beacon node for each block in the run.

**Test.** `TestTheParentsGasLimitIsFoundPastAnyRunOfWithheldPayloads` has a run of 40, and fails without the fix.
