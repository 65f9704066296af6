# E20: events that Lighthouse had dropped left no gap

**How it showed.** A tester (a model) read it in both sources. When a topic's queue overflows, Lighthouse keeps the stream open and sends the comment `error - dropped N messages`. A relay could so miss a reorg, and go on vouching for the old parent. It was not shown on running relays.

**Cause.** Comments were ignored.

**Fix.** That comment ends the stream of heads, as any gap does. On the stream of preferences, the relay asks for the node's list again. Votes have the pool to fall back on.

**Test.** `TestANodeThatSaysItDroppedEventsHasHadAGap` failed before the fix.
