# E9: a stream called a firm bid `replaced`

**Found by** a tester (a model), in one round of a random run. One region's four streams closed with 1013 `replaced` after a bid that nothing can replace.

**Cause.** A stream sends a bid as soon as its relay has it. If that region's packets are lost just then, the other voters echo the bid late, so the last moment has no winner. The stream took that for a withdrawal.

**Fix.** It looks once more, with no date, and says `replaced` only if nothing is on sale. Otherwise it says `unavailable`.

**Test.** `TestAStreamCallsNoBidReplacedThatIsStillOnSale`, which failed first. On running relays, with the entry relay muted for 230 ms as it simulated, 20 of 42 streams said `replaced` before the fix and none after.
