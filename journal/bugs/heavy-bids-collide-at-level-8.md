# At level 8 every region launched its heavy bids at once

**Found by** a tester of the window (a model), on running relays of 370ca5ce.

**How it showed.** `overload-200mbit`, held at level 8 and with no kill, broke P1 in three runs of three. Between 17 and 36 bids ended `upload_timed_out`.

**Cause.** `Launches` needs level 9, and the window neither sent nor read the `Way` that it replaced. It had also dropped the rule that the backlog widens the gap, so nothing bounded what the regions launched together.

**Fix.** Below level 9 a scheduler's word is cut down to a `Way`, and a `Way` is read as a word. A scheduler of v0.7.0 goes on asking while it waits for a better bid, so at that level a better-placed region with a worse bid is waited for only 300 ms. The backlog counts as a delay again, at every level.

**Tests.** `TestHeavyLaunchesGoOneAtATimeBesideAnOlderRelease`, and the restored bound in `TestLateReceiptsFromMostRegionsAreABacklogForEveryRegion`. Four runs of the tester's case had no violation, and no upload timed out. One had 7 bids end `unavailable`, as runs at level 9 and before the window do.

**Cost.** Beside a better-placed region on v0.7.0 the window may stand empty for 300 ms before a heavy launch.
