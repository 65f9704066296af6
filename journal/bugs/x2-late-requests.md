# X2: a request that comes late can get another winner

This is open. No fix has been tried.

**Found by** a reader (a model), in the records of [starved relays](s10-collapse.md).

**Cause.** `binds` takes a date over 150 ms old for a wrong clock, so an unproved one is answered as of now. Refusing it would also refuse every proposer whose clock is that slow.

**Test.** `TestARequestThatComesLateGetsNoOtherWinner` is expected to fail.
