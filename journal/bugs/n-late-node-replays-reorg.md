# A late beacon node made every relay call the true head abandoned

**Found by** a tester (a model), once in a random run. A tester of the core and a developer (models) then showed it at will on running relays of d4389a9.

**How it showed.** Each relay had a prompt node and one that was 1 s late. A reorg was undone within that second. When the late nodes got to the reorg, bids and header requests on the head got a final `abandoned_parent`.

**Cause.** Of two nodes that disagree, the one that had spoken last made the refusal final, and a late node always speaks last.

**Fix.** The refusal is `unavailable` if another node has come back to the parent as often as the witness has seen it go. The parent is still not served, since the witness may have seen a new reorg.
The same holds for a late node's word that a Gloas payload was withheld, since each node now counts how often it has come back to a payload.
A sibling: nodes come back one by one, through `Doubtful`, and that made a relay forget that the parent had been revived. It then took a quorum's older tips as final, where a relay with one node waits.

**Tests.** `TestEveryNodeHasASayWhateverItsPlaceInTheConfig` and `TestAParentIsRevivedThoughItsNodesComeBackOneByOne` failed before the fix. The simulator gives each relay one node, so it could not find either. On running relays the first case now gets 503 until the late nodes are back.

**Failed attempts.** None. If all of a relay's nodes are late, it hears just what it would of a reorg that stands, so `abandoned_parent` is all that it can say.

**Cost.** After a reorg and back that only one node saw, the next reorg gets 503 and not 400 until that node has seen it too.
