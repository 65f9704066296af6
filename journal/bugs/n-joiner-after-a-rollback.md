# After a rollback, a relay that had joined since brought the abandoned roster back

**Found by** a tester of the operator's tools (a model), on running relays of each earlier release.

**How it showed.** A network upgraded, replaced a voter, went back as the changelog said, upgraded again and repeated the change. The newcomer started on the folder that it had kept.
Every relay took up the old handover in the middle of a slot, and served a bid of 5 after one of 9 had been acknowledged.

**Cause.** The steps for going back left out relays that have no copy from before the upgrade. Such a folder truly says that its roster took over, and peers believe that.

**Fix.** Only the steps: that folder is set aside, and the relay starts empty. This is the tester's control, which passes.

**What is left.** No relay guards against the kept folder. To the restored voters it is a member that knows better than they do, and they must believe those, or a restored quorum would never step down.
That is the split of [K15](k15-revived-roster.md), whose expected failures show it: an old roster has served after a newer one took over.

**Failed attempts.** None built. A voter that has voted past the first slot that it is told cannot refuse on that ground, since one that merely missed a change has done the same.

**Cost.** One more step in a rollback.
