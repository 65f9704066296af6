# A relay that had missed an announcement served a parent that its own node had dropped

**Found by** a developer (a model), in the code, and then on running relays of d4389a9.

**How it showed.** A relay knew an auction only from its peers. One of its two nodes saw a reorg, and the other then sent a head event. The relay served the old parent on its peers' word, against P3.
In the simulator a relay with one node did the same, after a deep reorg whose headers the node denied.

**Cause.** Both cases are `Doubtful`, and that counted only if the relay had heard the announcement, since otherwise it may mean no more than a late payload.

**Fix.** A word says whether its doubt is of the block, and such a doubt always counts. It also goes into the tip while look-ups are under way.

**Tests.** `TestARelayThatMissedAnAnnouncementStillBelievesItsReorgsDepth` broke `P3-abandoned` before the fix, and has a mutant. `TestAWordSaysWhetherItsDoubtIsOfTheBlock` has the case of two nodes. On running relays that case now gets 503.

**Failed attempts.** None.

**Cost.** Such a relay refuses where one that had heard the announcement already did. That includes [a stray backup](c13-two-nodes-of-nine.md).
