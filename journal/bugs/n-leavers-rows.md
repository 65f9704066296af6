# Around a roster change, received bids were missing from a 200, or refused for long

**Found by** a tester of the clients and one of the operator's tools (models), on running relays. [The tables' move at the agreement](n-tables-in-a-takeover.md) had caused both.

**How it showed.** A change was agreed, and a voter then lost its disk. `builder_blocks_received` gave 200 with none of 20 acknowledged bids, which the voter that was to leave still had.
And from the agreement of a key rotation until the new key ran, every such query got 503.

**Cause.** A query asked only the new roster's voters, and needed all of them, although the old roster had stored the bids.

**Fix.** While both rosters are in hand, each answers for its own slots. Afterwards the answers of all voters are not enough if one of those that stayed is being refilled, and a leaver is still a source of bids.

**Tests.** `TestAQueryAsksTheRosterThatHadItsSlots`, `TestAQueryNeedsNoNewVoterThatHasYetToStart` and `TestTheVotersThatStayedAnswerForALeaverUnlessOneHasLostItsDisk`.

**Failed attempts.** The first fix missed a voter that is wiped once the old roster is retired. It knows of no leaver, and soon takes its refill for ended. A tester of that change (a model) showed it. A refill that ended under the new roster now counts as one that is under way.

**Cost.** A voter's reply has the ids of former voters. Queries for slots before a change get 503 in that last case, until repair has ended.
