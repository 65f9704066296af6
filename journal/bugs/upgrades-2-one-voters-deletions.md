# upgrades 2: one voter's deletions ended old slots' lists at the change-over (fixed)

**Found by** a tester (a model), on running relays of v0.6.0 and v0.6.1.

**How it showed.** One voter had a short `retention`, and the others kept every bid. After a change of roster, a wipe or a moved seat, and then the change-over, the old slots got 410 for good.

**Cause.** The network kept one mark, of how far any voter had deleted. Each voter that had been refilled or seated since took that for what repair could not have brought. And a slot that was closed without proof could be proved only by an earlier release's tenures.

**Fix.** The marks say who has deleted what, and only deletions that leave no quorum take a refilled voter's word away. A slot that was closed without proof is judged by the same rule as an open one, and closed again once it is proved. That mends the folders of v0.7.0 as their voters are upgraded.
The book's cache now notices such a second closing. See [the design](../vouching.md).

**What failed.** At first a closing still passed on the highest mark that it had heard, without the deleter's name. Beside a voter that went on deleting, the others then kept doubting, and on running relays v0.7.0's lists came back only after 12 s.
Now each voter alone tells of its deletions (`TestAClosingPassesOnNoDeletionWithoutItsVoter`).

**Cost.** While any slot lacks proof, one voter asks the others about it every 2 s, for no rows. Empty slots before the first surviving bid can still get 410.

**Tests.** `TestOneVotersDeletionsLeaveRefilledVotersTheirWord` and `TestASlotThatWasClosedWithoutProofIsProvedForGood` failed before. `TestDeletionsThatNobodyOwnsUpToMayBeAQuorums` and `TestVotersThatRepairBroughtNothingVouchForNoDeletedSlot` guard the other side.
