# A rival auction delayed every staked bid by a second

**Found by** a reader of the stake's code (a model).

**How it showed.** One node announces a parent root that no node has. That auction's audit never ends, and each staked bid on the same parent hash waited a second for it.

**Cause.** A bid is tried on every auction of its parent, and each try had a second of its own.

**Fix.** The second counts from the auction's opening.

**Tests.** `TestOnlyTheFirstBidsWaitForAnAuditThatNeverEnds`. It was not shown on running relays.

**Failed attempts.** None.

**Cost.** While an audit is over a second late, its bids get `unavailable` at once.
