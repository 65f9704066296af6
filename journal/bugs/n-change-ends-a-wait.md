# An operator's change ended a table's wait for a silent voter

**Found by** a tester of roster changes (a model), on running relays.

**How it showed.** One voter lost its registrations while their other holder was down, and the network rightly refused. A change then gave the silent voter's seat to a follower, and a slot was sold to an old fee recipient.

**Cause.** Under the new roster the tables asked only its voters. A move of seats waited for the tables, but an operator's file did not.

**Fix.** A voter with a table that is not whole backs no successor. `tollgate recover --without` ends that wait.

**Test.** `TestNoRosterChangeEndsATablesWaitForSilentVoters` fails without the fix.

**Failed attempts.** None.

**Cost.** A change that needs such a voter for its quorum waits for the refill.
