# A new or restored disk was taken for a snapshot after a power cut

**Found by** the simulator, in four fresh seeds.

**How it showed.** A relay saved slots under a roster that was still a candidate, and lost its disk as the network lost power. Its new folder was later called a snapshot, and so stopped being a witness.

**Cause.** A folder that is up to date again takes the newest slot as its own, so that what peers remember of the old one is not held against it. It took that slot from its window, which is empty until an auction opens.

**Fix.** It also takes the highest slot that any peer reports, and does so on becoming a witness as well as on getting an heir.

**Tests.** `TestAFollowersRestoredDiskIsNoSnapshotThoughNoAuctionHasOpenedSince` and `TestAJoinersRestoredDiskIsNoSnapshotThoughNoAuctionHasOpenedSince` failed before the fix.

**Failed attempts.** None.

**Cost.** None.
