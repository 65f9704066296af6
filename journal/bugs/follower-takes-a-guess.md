# A follower took the wrong clock of a voter that had just started (fixed)

**Found by** a tester (a model), on running relays. One voter of five had a clock 1.7 to 3.6 s ahead, and restarted. For about 300 ms its follower gave a false `too_late` to proposers, and once `auction_closed` to a builder.

**Cause.** A voter that has heard no peer has only its own clock. Its replies say so, but a follower took their time all the same.

**Fix.** A follower passes over an unsettled voter's time for a second after it last had a settled one. It cannot do so for ever, since voters in a lasting tie never settle. The tester's seed gave 4 false refusals before the fix and none after, in one run each.

**A follower that started beside such a voter** still took its guess (U15). It now keeps its own clock for its first second too, unless it hears a settled time. `TestAFollowerThatStartsBesideAWrongClockKeepsItsOwn` shows that. A follower that has been removed, and so hears nobody, still keeps a wrong clock of its own.

**Test.** `TestAFollowerTakesNoWrongClockFromAVoterThatHasJustStarted`, and a mutant.
