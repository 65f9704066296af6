# An invalid staked block was acknowledged on one simulator's word (fixed)

**Found by** a tester (a model), on running relays of v0.7.0. The block was never served.

**How it showed.** Two of three simulators refused a block. A better bid was saved meanwhile, and the first got 200.

**Cause.** A voter votes once it has a bid or a better one, and the entry relay asked only for votes and copies.

**Fix.** It needs the second opinion too. A beaten bid that lacks one gets `outbid`, and is no longer offered to simulators again.

**Cost.** A valid staked bid that is beaten before its second opinion gets `outbid` where it got 200. The block is still listed among the received bids, since its copies are marked on the first opinion.

**Test.** `TestABeatenBlockIsNotAcknowledgedOnOneSimulatorsWord`, and a mutant. `stake-seconded` now judges acknowledgements too.
