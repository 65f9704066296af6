# A parent that came back during an outage was called abandoned

**How it showed.** A tester's record (a model's) had one false `abandoned_parent` among 510. The chain left a parent, every relay was killed, and the chain came back to it.
Just after the restart one bid on that parent got 400. Others got 503, and bids were saved within a second.

**Cause.** A refusal is final once the relay is fresh, since fresh tips are taken to be recent. After a restart of every relay they come from checkpoints, and the voters can hear each other before any has a beacon node.

**Fix.** For two seconds after it resumes from a checkpoint, a relay with no beacon node gives 503 for such a parent. A story in `vouch_test.go` failed before that.

**Left.** If no relay's node connects within those two seconds, the refusal is final again, and may be false. A second reader (a model) thinks that it can also be false sooner, at a relay with no checkpoint or one whose node has just connected. No test shows either. A rule with no time limit would need each tip to say whether its node has been heard in this run.
