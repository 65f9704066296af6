# A roster change with a voter down cost bids

**Found by** a tester of the fixes to the tables (a model), on running relays.

**How it showed.** One of three voters was down, and another was replaced, or two were added. An auction's bids got 503 while the joiner's tables filled.
For a while that lasted [until the voter was back](n-old-roster-refill.md), and then still did if the joiner restarted meanwhile.

**Cause.** The voters agreed on the change in 2 s, and the joiner that their new quorum needed took 10 s to fill its tables. And a look-up that met the moment of agreement was refused by one voter, and then waited 2 s for the dead one.

**Fix.** A new voter makes up no quorum of a roster that has yet to be agreed until its tables are whole. An auction's first look-up gets another beside it every 500 ms.

**A second part (N9).** If the voters that stay are a quorum of the new roster, it is agreed while the joiner fills. If one of them then died, and the fill outlasted the old roster or the joiner restarted, bids were refused until that voter was back.
The joiner could not show that it had what the old quorum confirmed, as a leaver answers only repair. A tester of the first fix (a model) showed it on running relays.

A voter that stays has all of that as soon as it has been compared with the old voters, and now says so. One such voter is enough for a copy that has lost nothing since before the takeover. Each table keeps both facts on disk.
With 4,000 validators and 180 ms round trips, bids had been refused for all of the 70 s that were watched. They are now taken as soon as the fill ends, also if both voters restart.
A joiner that first starts after the agreement cannot be told from a wiped voter, and waits like one.

**Tests.** `TestANewVoterMakesUpNoQuorumOfACandidateWhileItIsFilling`, `TestALookUpThatWaitsForADeadVoterCostsNoBid` and `TestAJoinerFillsThoughTheLeaverHasGoneAndAVoterHasDied`.

**Failed attempts.** With the first part alone, one auction of 14 still refused its bid.

**Cost.** A change that needs a joiner is agreed only once that has its tables, which took three more slots of 2 s with 2,000 validators. A slow look-up is made up to four times at once.
Each comparison of tables has eight more bytes, and each table one more key.
