# O3: founding again forgot the level

**How it showed.** A tester (a model) raised a network's level and founded it again. A relay that lacked the level then started on its folder.

**Cause.** Only `rosters.json` had the level, and a new founding deletes that file. Damage to it did the same.

**Fix.** The folder gets an empty `level.N` before `rosters.json` has level N, and a start reads both. Backups copy it.
A new network may begin at a lower level, which is safe because a release reads every earlier format. v0.6.0 does not know the file.

**Test.** `TestAFolderKeepsItsLevelWithoutItsRosters`.

The tester's case pretends to be at level 7, which relays now really have, so it fails. A copy that pretends to be at 8 passes, as does its control.
