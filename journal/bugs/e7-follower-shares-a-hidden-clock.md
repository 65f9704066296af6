# E7: a follower that shares its voter's hidden clock has shifted deadlines (open)

**Found by** a tester (a model), on running relays. It came with the fix of [E1](e1-lopsided-links.md).

**How it showed.** A region's only voter and its follower were both 70 ms slow. The follower acknowledged 3 of 3 bids sent 30 ms after `close_at`.

**Cause.** A reply carries the voter's network time, but not its [second reading](n-hidden-clock.md).

**Test.** `TestAFollowerDoubtsAHiddenClockThatItSharesWithItsVoter` is expected to fail.

**Not tried.** Replies to followers could carry that reading, at a new level.
