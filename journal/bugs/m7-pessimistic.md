# M7: a bid that is marked pessimistic is pledged

**Found by a model tester.** A bid with the TCP flag `pessimistic` may still be served on its builder's collateral before it is simulated.

**Cause.** The gateway drops the flag.

**Open.** No fix has been tried, and it has no test yet. The builder's wish must travel to the relay's validation.
