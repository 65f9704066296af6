# A test took a 410 for a deletion

`TestATraceOutlivesItsBidAndThenItsSlotSaysThatItHasExpired` failed once under the race detector: a bid that it thought deleted was read back.

It waits until every relay answers 410 for the slot and no pack has the bid. A 410 used to mean that the relay had deleted the slot. Since the fix for wiped disks it follows the clock, and can come first.
The other half of the wait looked only at sealed packs, and so missed a bid in an open one. It now reads those too, and the test shows that it finds a bid that has just been saved.
