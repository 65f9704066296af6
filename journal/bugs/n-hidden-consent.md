# Status sent the operator after running voters, and hid the command that was needed

**Found by** the simulator, in a fresh seed.

**How it showed.** Two of a new roster's three voters lost their disks before it had run a slot, and started on the old file. The network stayed down, and saved bids could not be read back.
It needed `tollgate recover --lost-disks`, but status said to start the old roster's voters, which were running.

**Cause.** Status and `recover` went by the oldest roster under which the voter waited. Its voters had left it behind, and it is retired only once the new one runs.

**Fix.** They go by the newest.

**Test.** `TestWipedVotersAskForConsentThoughTheyHoldARosterThatTheRestHaveLeft` failed before the fix.

**Failed attempts.** None.

**Cost.** None.
