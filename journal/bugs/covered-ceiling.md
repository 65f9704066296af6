# A refused lowering left its higher bid on sale after clocks went back (fixed)

**Found by** fresh seed 750082013015, at 1aa76a0a, as `P7-replaced`. A bid was served to a request with no date 575 ms after a lower one was refused.

**Cause.** The higher bid was still being simulated, so its [ceiling](e21-lowering-overtaken.md) made a cut for it only when it came. That cut was already past its deadline, which is what protects it from a wrong clock.
But every clock had gone back a second, so a later step of the lane had an earlier stamp, and covered the cut. A step takes over the deadlines of those that it covers only if it comes after them. Here it came first, so the deadline was lost.

**Fix.** The covering step takes the cut's deadline in either order. With it the seed's trace is the same but for that one answer.

**Test.** `TestACutIsDueAtItsDeadlineThoughALaterStepCameFirst` merges in both orders, and failed first.
