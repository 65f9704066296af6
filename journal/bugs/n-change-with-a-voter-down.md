# A roster change with a voter down cost bids (fixed unless it dies during a long fill)

**Found by** a tester of the fixes to the tables (a model), on running relays.

**How it showed.** One of three voters was down, and another was replaced, or two were added. An auction's bids got 503 while the joiner's tables filled.
For a while that lasted [until the voter was back](n-old-roster-refill.md), and then still did if the joiner restarted meanwhile.

**Cause.** The voters agreed on the change in 2 s, and the joiner that their new quorum needed took 10 s to fill its tables. And a look-up that met the moment of agreement was refused by one voter, and then waited 2 s for the dead one.

**Fix.** A new voter makes up no quorum of a roster that has yet to be agreed until its tables are whole. An auction's first look-up gets another beside it every 500 ms.

**What is left.** If the voters that stay are a quorum of the new roster, it is agreed while the joiner fills. If one of them then dies, and the fill outlasts the old roster or the joiner restarts, bids are refused until that voter is back.
The joiner cannot then show that it has what the old quorum confirmed, as a leaver answers only repair. A tester of this fix (a model) showed it on running relays. Not tried: letting former voters answer the tables, or waiting for every joiner that runs.

**Tests.** `TestAJoinerFillsThoughTheLeaverHasGoneAndAVoterHasDied` is expected to fail. The fix has `TestANewVoterMakesUpNoQuorumOfACandidateWhileItIsFilling` and `TestALookUpThatWaitsForADeadVoterCostsNoBid`.

**Failed attempts.** With the first part alone, one auction of 14 still refused its bid.

**Cost.** A change that needs a joiner is agreed only once that has its tables, which took three more slots of 2 s with 2,000 validators. A slow look-up is made up to four times at once.
