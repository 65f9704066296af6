# The voters agreed on a roster that every relay had just dropped

**Found by** a sweep of the simulator, seed 400002697.

**How it showed.** With no fault, version 3 was installed everywhere while the voters were voting on version 2. From version 2's first slot every relay refused.
Installing version 2 again did not help: status then asked for `tollgate recover --lost-disks`. No bid was lost.

**Cause.** A relay holds one roster that is not known to take over, unless it has accepted a handover to it. Nobody had yet, so all dropped version 2, and the vote that was under way then chose it.
The vote names only a fingerprint, so no relay could take that roster up or hand it to another.

**Fix.** A relay keeps the last file that it dropped, and takes it up if the vote chooses it, as it would on a peer's word.

**Test.** `TestARosterThatEveryRelayDroppedDuringItsVoteTakesOver` fails without the fix. The seed now passes. The window is about 300 ms, and it was not tried on running relays.

**Failed attempts.** None. Ending a voter's backing at the moment of the drop was considered: it shortens the window to a message's flight, and does not close it.

**Cost.** None. The file is kept in memory only, so an operator must still install it again if every relay that had it restarts between the drop and the end of the vote.
