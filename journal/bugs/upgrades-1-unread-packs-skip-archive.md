# upgrades 1: a passing read error let bids be deleted without being archived (fixed)

**Found by** a tester (a model), on running relays with injected read errors.

**How it showed.** Reads of a slot's packs failed for 4 s at every voter that held it. The archive got no volume of the slot, retention deleted it, and 6 of 6 acknowledged bids got 410. `status` named no problem.

**Cause.** `Store.Volumes` left out the packs that were marked unreadable, and said nothing of that. The filler saw nothing missing, and moved on before the scrub that would have cleared the marks. Nothing else read a marked pack again for an hour.

**Fix.** `Volumes` ends with an error that names the bids which it left out. The filler scrubs and tries again, and passes the slot only if the archive is seen to have each of those bids. Otherwise the relay reports `archive_failing`.
Marked packs are read again after 1 s, and then up to every 30 s, so repair and `REPAIR` recover too.

The same mistake was in three more places. A bookmark that could not be read counted as 0, so bookmarks are now read once, as the index opens, and that fails if they cannot be.
The search for a record beyond a torn one took a read error for none. And a voter could tell its peers that it had archived a slot just after its own scrub had dropped a bid of it, before repair knew of the loss.

**Not chosen.** Having repair overwrite every unreadable copy would let a disk whose reads all fail fetch the same bids for ever.

**Cost.** A voter whose pack never reads again, and whose private archive therefore never gets those bids, deletes nothing more until its disk is replaced.

**Tests.** `TestASlotThatCannotBeReadWaitsUntilItCan`, `TestCopiesCountAgainOnceReadsThatFailedEverywhereWork` and `TestAReadThatFailsTakesNoBookmarkBack` failed before. `TestABidThatAnotherVoterHasArchivedNeedNotBeRead` guards the way out. The race with the scrub has no test.
