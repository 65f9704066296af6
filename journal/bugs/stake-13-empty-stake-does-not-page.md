# stake 13: the page for a low stake ends once the stake is empty (fixed)

**Found by** a tester (a model). On running relays it ended four epochs after the stake ran dry.

**Cause.** It needed a pace above zero.

**Fix.** Any runway under 300 slots pages.

**Cost.** A new builder with too little for one bid of the limit pages too.

**Test.** `TestAStakeThatHasRunDryStillPages`.
