# A joiner that started late knew no leaver

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** Just after a change was agreed, the leaver went down and another voter lost its disk. That one and the joiner started after the takeover.
(1) The data API gave 200 without the leaver's bids. (2) When the leaver returned, 328 bids took 70 s to copy. (3) If the third voter's folder had been moved meanwhile, `REPAIR` was 0 and the bids got `unknown_bid`.

**Cause.** Only the voter that saw the old roster retire knew its leaver. (1) The others took their repair for whole. (2) They did not have the leaver as a peer, so copies to them timed out.
(3) A folder that was no witness dropped the first roster's voters, which is right only for an empty one.

**Fix.** (1) They [wait for the voter that knows](n-changes-forget-a-leaver.md). (2) An auditor first takes a bid that no voter has onto its own disk, and voters are tried first as sources.
(3) A folder keeps those voters if it has saved a slot under their roster.

**Tests.** `TestALeaversLastCopiesReachVotersThatAreStrangersToIt` and `TestACopiedFolderKeepsTheFirstRostersVotersAndAnEmptyOneDoesNot` fail without the fix.

**Failed attempts.** Turning to the auditor's disk only after a copy had timed out cost 3 s a page: 36 s in the test, against 10 s.

**Cost.** A voter that is restored from a backup of the first roster may wait for a leaver that is long gone, until the operator gives it up. That became [N14](n-drained-leaver.md). [One rule](n-unseated-knower.md) has since replaced parts 1 and 3 of this fix, with their tests.

**A gap in the fix.** A tester of it (a model) still got 200 without the bids in 3 runs of 11. The voter that knows cannot retire the old roster until the new one runs, so its first inventories named no former roster, and the others ended their refills.
An inventory now also says that a roster has yet to be retired (`TestARefillWaitsForAVoterThatHasYetToRetireTheLastRoster`).
