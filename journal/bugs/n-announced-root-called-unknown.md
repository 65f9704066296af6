# The true head got a final `unknown_parent`

**Found by** a tester (a model), who saw it once on running relays. A unit test shows this way to it. It was not shown at will on running relays.

**How it showed.** In Gloas a new block kept the parent hash. One voter of three had missed the event, and another had just been killed. A proposer that named the new root got 400.

**Cause.** Those two voters' tips were still a quorum for the old root, so that auction was the one served, and any other root was refused for good.

**Fix.** While some feed announces the root that is named, and it is not abandoned, the request waits 180 ms for the quorum to follow and then gets `unavailable`. What is served has not changed.

**Tests.** `TestARootThatSomeNodeAnnouncesIsNotCalledUnknown`, which failed before the fix.

**Failed attempts.** None.

**Cost.** A request for a root that only a wrong node announces is refused 180 ms later, and with 503.
