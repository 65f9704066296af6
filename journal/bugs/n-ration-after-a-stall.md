# One stall put a region on its full ration, and the next slot lost its best bids

**Found by** a tester of [the fix for S7](s7-overload.md) (a model), on running relays. It was a regression of that fix.

**How it showed.** Six bids of 1.5 MB were in flight when a relay was paused for 1.7 s, or its simulator stalled. In the next slot, with all well, bids waited 2 to 3 s, and the proposer got 20 where 23 was bid.

**Cause.** Each lost bid doubled the ration's price, whatever had held it up, and one late timer was enough for the cores to count as full.

**Fix.** A first loss only raises a suspicion. The ration starts if a bid that left in the next 1.5 s is lost too. A bid that most regions hold is not counted, since it waits only for its simulator.

**Tests.** `TestOneStallStartsNoRation` and `TestBidsThatWaitOnlyForTheirSimulatorStartNoRation` failed without the fix. The three earlier tests of the ration now lose two rounds of bids in place of one, and expect the same.
The tester's cases of the pause and of the simulator pass, as does their control.

They now test [the measured window](../measured-window.md), as `TestOneStallDoesNotShutTheWindow` and `TestBidsThatWaitOnlyForTheirSimulatorDoNotShutTheWindow`.

**Failed attempts.** None.

**Cost.** Under a real overload the ration starts 1.5 s later.
