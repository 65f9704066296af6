# D8: a block was given up at its first request's deadline

**Found by** testers of delivery and of Gloas (models).

**How it showed.** A timely retry was refused after 150 ms. A late Gloas block whose votes were heard at 5.7 s got no envelope.

**Cause.** A block had one deadline, 3 s after it first came.

**Fix.** Each request has 3 s of its own. A Gloas block is tried until its envelope is due, and a request that awaits votes waits as long.

**Tests.** `TestEachRequestHasItsOwnDeadline` and `TestVotesThatComeJustInTimeGetTheEnvelope`.

**Failed attempts.** None.

**Cost.** None.
