# A request's wait for the node was not counted in its age

**Found by** a tester (a model), by reading, after [one round with two winners](../independent-check-storage.md#one-round-with-two-winners). Whether this caused that round is not known.

**Cause.** A date binds a relay if the request came within 150 ms of it. The relay read the request's age from the kernel, and then waited for a core and for the node's lock.
If the node kept up with its timers meanwhile, nothing counted that wait. After 150 ms of it the date passed for a wrong clock's, and a request that should have been refused was answered as of now.

**Fix.** The query says when its age was read, and the node adds the time since.

**Tests.** `TestADateBindsARequestThatWaitedAfterItsAgeWasRead`, which failed before the fix.

**Cost.** One reading of the clock, for a request that the snapshot cannot answer.
