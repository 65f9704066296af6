# A17: rotating peer keys made older traces 410

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c. Two of three voters rotated their keys in turn, and kept their disks.

**Cause.** A tenure names voters by id, and a new key has a new id.

**Fix.** A claim from a voter that its tenure does not name stands for one that it does. The claim cannot say which without a change of the wire, so such claims count only if there is one for every named voter that is absent.

**Test.** `TestADiskVouchesUnderItsRelaysNewKey`.

**What is left.** If one of a slot's voters has really left as well, the rotated ones still count as replaced.
