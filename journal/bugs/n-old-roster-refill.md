# A wiped voter's tables became whole from the voters of an old roster

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** A seat moved, and two voters confirmed a fee recipient and a delivered block. One stopped, and the other was wiped or restored. It refilled from the old voters, and the data API gave 200 with the old fee recipient and without the block.

**Cause.** A wiped relay starts with its file's roster, and was whole once it had heard that roster's voters. Even with the new roster in hand, the old one's voters were enough.

**Fix.** Each peer says which is the last roster that may have taken over, counting one that it has only accepted. A copy that is not whole counts no peer that is ahead of it, and one of any quorum is.
It must cover the roster in force, unless it has run undamaged since before that took over, when the last roster will do. A voter that has not lately heard another region no longer tells a wiped relay that it has no seat.

**Tests.** `TestAWipedVoterIsNotRefilledByTheVotersOfAnOldRoster` and `TestAVoterThatIsCutOffCannotTellAWipedRelayThatItHasNoSeat`.

**Failed attempts.** The first fix made no exception for a joiner. Voters agree on a change before its tables have filled, so with one voter down no bid was taken until that voter returned.
A tester of that change (a model) showed it. `TestAJoinerIsFilledByTheOldQuorumThoughAVoterIsDown` covers it.

**Cost.** Eight more bytes in each comparison of tables. A new voter that starts after the agreement, with tables that have yet to fill, waits like a wiped one, for whole copies that meet every new quorum or for every new voter.
