# N25: a reorg that was undone at once left a Gloas parent refused at one relay

**Found by** the simulator (seed 1000003000575 at 8308162).

**How it showed.** A relay's stream had a gap. Its node then left a parent in a deep reorg and came back, before any header had been looked up. That relay refused the parent from then on, and the others served it.

**Cause.** The reorg's depth put the parent in doubt. A tip does not say whether a doubt was of the block or of its payload, and after a gap only a new announcement clears one of the payload.

**Fix.** A word now says whether its doubt is of the block, and whether it has no other ground. Such a doubt ends when the block is back, even after a restart. Any doubt of the payload, before or meanwhile, stands as it did.

**Tests.** `TestAGloasParentOutlastsAGapAndAFleetingReorg` failed before the fix. `TestWhichDoubtsEndWhenTheBlockIsBack` has the doubts that must stand. It was not shown on running relays.

**Failed attempts.** None was built. Clearing the doubt whenever the feed has the block on its chain was judged on paper. It could also clear a true doubt of the payload, from an earlier run or from a node that has since died, and so help to serve an abandoned parent.

**Cost.** Two fields at the end of each word, on the wire and in the checkpoint. A doubt in an older checkpoint counts as one of the payload.
