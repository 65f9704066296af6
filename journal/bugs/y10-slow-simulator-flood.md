# Y10: a flood delays an honest bid at a slow simulator

**Open.** Found by the simulator, where [four seeds](../check-review.md#the-collateral-seeds) broke `fair`.

**How it showed.** With simulations of up to 300 ms, one of 60 floods kept the honest bid from being saved in 1.2 s. With up to 700 ms, at least seven of the first 23 did.

**Cause.** A block keeps its place until it has run three times as long as usual, and a lower bid waits as long for a higher one, up to 1 s. The honest bid's own run comes on top.

**Test.** `TestBlocksThatHangHoldUpNoListedBuilderAtASlowSimulator` is expected to fail.

**Failed attempt.** A bid was let past higher ones after 200 ms, whatever the simulator's speed. The test still failed. Until a block has run for longer than usual, nothing tells one that hangs from the best bid.

**Second attempt.** A believed bid that was its builder's only one got a place of its own after 200 ms, as those of the lesser lanes do. The test's story then passed.
But of 100 floods with simulations of up to 300 or 700 ms, 4 still broke `fair`, where 6 had. In none of the four was the honest builder both listed and logged in.
It was not kept, since it lets 16 lower bids share a simulator with the best one in an ordinary burst. That cost was not measured.
