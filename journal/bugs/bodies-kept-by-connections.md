# A connection kept a little of every body that it had carried

**Found by** a profile of [polling sidecars](../crowds.md), in which closing connections took 2% of the time.

**Cause.** Each body's context was a child of its connection's, and was never cancelled. So it stayed in memory until the connection closed, and no limit counted it.

**Fix.** A connection knows only its latest body. `TestAConnectionKeepsOnlyItsLatestBody` guards that.

**Not chosen.** Cancelling the context when the body is released. Handlers read it afterwards, to learn whether the body was evicted.
