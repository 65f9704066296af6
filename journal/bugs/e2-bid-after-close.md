# E2: lopsided links let a bid in after `close_at`

**Found by** a tester (a model), on v0.6.0. A bid sent 40 ms after `close_at` was acknowledged, since its relay's network time ran 70 ms behind its right wall clock.

The cause, fix and cost are [E1's](e1-lopsided-links.md). `TestNoLinkMovesARightClock` shows it.
