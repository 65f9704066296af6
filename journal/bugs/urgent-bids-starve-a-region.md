# One region's replaceable bids starved another's firm bids

**Found by** a tester of the window (a model), on running relays. Builds before the window have it too.

**How it showed.** Every sync took 300 ms, so bids were heavy. One builder replaced 800 KB every 150 ms, and a rival in another region sent a lower firm bid each second. The rival waited 1.7 to 2.8 s at the median, and up to 3 of 5 bids ended `unavailable`.

**Cause.** The replaceable bids were mostly replaced before they were stored, so the lane stayed empty and each was urgent. Among urgent bids the higher always got the window.

**Fix.** While other regions have urgent bids waiting, a region's bids count as urgent for one launch only. So they take turns.

**Tests.** `TestRegionsWithUrgentBidsTakeTheWindowInTurn`. In six slots on running relays the rival had no refusal, and waited 1.3 to 1.5 s at the median and 1.9 s at most.

**Not tried.** Putting firm bids first. Any firm bid is urgent after 200 ms, so a stream of low ones would starve the better replaceable bids.

**Cost.** The replacing builder's slowest answer went from 0.9 s to 1.6 s.
