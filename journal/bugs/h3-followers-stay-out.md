# H3: repeated stalls kept the last followers out (fixed)

**Found by** a second reader (a model) of the [crowd's fix](crowd-of-followers.md).

**Cause.** Each sight of stale gossip began a follower's wait again, and the last of 1,000 wait 2 s.

**Fix.** A stall suspends a wait that is under way, so the fresh spells add up to it.

**Test.** `TestRepeatedStallsKeepNoFollowerOut`. It was not run on 1,000 relays.
