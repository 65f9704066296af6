# design 5: a restart ends the halt after a theft (fixed)

**Found by** a tester (a model). It read the code, and showed it in a unit test. A restart in another folder also began the day's limit afresh.

**Cause.** The halt was in memory, and the log in the working folder.

**Fix.** The halt is a file for that builder, which only the refill's operator deletes. It and the log are beside the keystore. A log in the working folder is merged in, and kept up to date.

**Not chosen.** Ending the halt when the relays say that the stray is accepted. Any member can accept one, and the thief may be a member.

**Cost.** A restart alone no longer ends a halt.

**Test.** `TestAHaltOutlastsARestartAndNeedsNoBeaconNode` and `TestTheLimitLastsInAnyFolderAndCountsAnEarlierLog`.
