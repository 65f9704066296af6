# An announcement of a far slot had retention delete every bid

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** With `retention = "3d"`, a slot days ahead was opened by wrong clocks or beacon nodes. All three relays deleted all their packs, and no acknowledged bid read back.

**Cause.** Retention counted back from the newest auction, whatever its slot, and deleted at once.

**Fix.** It now counts from `timetable.Reach`. That starts at the beacon node's head, stays within the relay's own clock, and moves at most twice as fast as the monotonic clock, with nothing saved up. That such a slot opens at all is another bug.

**Tests.** `TestRetentionFollowsTheChainAndNoLeap`. On running relays every bid read back in both of the tester's cases.

**Failed attempts.** None.

**Cost.** A relay that starts with a node that is behind, or a slow clock, deletes late until it has caught up. If its clock and its node's head are both far ahead as it starts, it still deletes its own copies, which repair restores.
