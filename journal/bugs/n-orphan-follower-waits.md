# A follower whose voter was dead held each auction's first bids for 750 ms

**Found by** a tester of the fixes to the tables (a model), on running relays.

**How it showed.** A bid sent 100 ms after an opening was saved in 1 s, where it had taken 0.3 s before the fix of [T1](t1-old-fee-recipient.md).

**Cause.** Each look-up tried the follower's own region first, however long that had been silent.

**Fix.** A follower that no voter of its own has kept up to date for 3 s reads the quorum itself.

**Test.** `TestAFollowerDoesNotWaitForVotersThatHaveBeenSilent`.

**Failed attempts.** None.

**Cost.** Such a follower makes one call to each region for a look-up.
