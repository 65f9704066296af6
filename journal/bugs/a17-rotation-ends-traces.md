# A17: rotating peer keys made older traces 410

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c. Two of three voters rotated their keys in turn, and kept their disks.

The same tester restored one voter's backup at two relays, and got `200 []` for acknowledged bids.

**Cause.** A tenure did not say whose it was. It counted for the id that answered, and a new key has a new id.

**Fix.** The record has its owner. Under another id, each tenure names that owner once more after its voters, which v0.6.0 passes over.

**Tests.** `TestADiskVouchesUnderItsRelaysNewKey` and `TestOneDisksWordCountsOnceWhereverItIsRestored`.

**Failed attempt.** Counting unnamed claimants for absent voters would have taken a copy of one folder for another voter.

**What is left.** A folder whose id changed before this release first ran on it has no record of its owner, and counts as it did.
