# X7: an ancestor of the head was called `abandoned_parent`

**Found by** a tester (a model), once, on running relays in Gloas. The simulator now shows it at will.

**How it showed.** A slot opened on a block. A late child came without its payload, so its auction had the same parent hash. A rival child replaced it, and requests on the first block got a final refusal.

**Cause.** Before Gloas a node may give an ancestor's root by mistake, so a feed did not vouch for an ancestor whose hash a dropped block shared. It did that in Gloas too.
The tips then took the child's going for proof that the ancestor had gone.

**Fix.** A feed vouches for an ancestor whose header shows that it holds the hash. In any fork, a refusal is final only if a node is without the auction's own block, or before Gloas the child that its root stood for.

**Tests.** `TestAnAncestorIsNotAbandonedWithALateChildThatHadItsHash` and `TestARivalsGoingDoesNotProveThatABlockHasGone`. Both failed first.

**Failed attempt.** Vouching for any Gloas block on the chain broke `TestAWrongRootDoesNotOutliveAReorg`.

**Cost.** None. If the ancestor lacked its payload too, it is still not served, but the answer is 503.

**Not reproduced.** The same refusal after a pause of 9 s, which stays a [lead](../leads.md). In 38 such pauses of running Gloas relays, some across missed slots and withheld payloads, none of 6,913 answers was `abandoned_parent`.
