# K21: a lien outlasts a block that lost its slot

**How it showed.** On five running relays a tester's proposer signed a second block, which all refused as an equivocation. Two minutes later all still listed it as sold, with no verdict.

**Cause.** A voter took the lien before it looked at the claim, and only a verdict or an import ended one.

**Fix.** A lien ends once a block with another payload is published for the same turn, or given to the voter's own beacon nodes, since an invalid winner is never published. Another root is not enough, since two signed blocks can share one payload.
Gossip leaves out what an imported block sold, so a voter that missed the winner's claim shows the loser's to the other voters, and any that knows ends the lien.
Keeping the sale in gossip would have cost every reply some 200 bytes a slot, for a case that needs a slashable proposer.

**What is left.** If the votes split and neither block is released, the lien waits for [a verdict](lost-verdict.md). No voter can tell that from a release that it has not heard of.

**The check that changed.** The simulator called any discharge for an invalid block a breach. It now allows one only after another payload has been released for that turn, and still allows a turn one release.
