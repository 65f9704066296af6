# A `chown` of running voters' folders stopped the network at its next restart

**Found by** a tester of the operator's tools (a model), on running relays of 5c96102.

**How it showed.** `chown -R` on two of three voters' folders changed nothing at first. After the next restart of all, no relay became ready, and status said that `bids/` had been replaced.

**Cause.** A relay read the change time of its store's marker once, at the start, and put that in every later seal beside a fresh stamp. The next start saw an intact seal and another marker.

**Fix.** The relay keeps the marker open, and each seal has its present change time. A marker that was deleted or moved away is still not the one that the next start finds.

**Test.** `TestOnlyBidsThatAreReplacedUnderARunningVoterAreLost`, which failed before the fix.

**Failed attempts.** None.

**Cost.** One open file. A backup that is copied over the files of a running relay's `bids/` is no longer noticed by the seal, and is left to repair.
