# E7: a follower that shared its voter's hidden clock had shifted deadlines

**Found by** a tester (a model), on running relays. It came with the fix of [E1](e1-lopsided-links.md).

**How it showed.** A region's only voter and its follower were both 70 ms slow. The follower acknowledged 3 of 3 bids sent 30 ms after `close_at`.

**Cause.** A reply carried the voter's network time, but not its [second reading](n-hidden-clock.md).

**Fix.** From level 7 a reply to a follower carries its sender's doubt, which so passes down the tree of followers.
A follower's own clock may lie on the other side, so a doubt now has two ends. At level 6 the bug remains.

**Tests.** `TestAFollowerThatSharesItsVotersFastClockReleasesNothingEarly` failed first, with nine early publications. `TestAFollowerDoubtsAHiddenClockThatItSharesWithItsVoter` has both directions. The tester's case now passes.

**Cost.** On lopsided links a follower now refuses bids, or holds a payload, for as long as its voter does.
