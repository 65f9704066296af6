# f-money 2: the refill's halt is lost with the keystore's folder (fixed)

**Found by** a tester (a model), on the running command. It came with the fix to [design 5](design-5-refill-forgets-its-halt.md), and was never released. With `--log` on a lasting volume and a keystore's folder that is made afresh, a restart fed the robbed builder.

**Cause.** The halt was only beside the first of the log's files.

**Fix.** It is beside each, and any one holds. With `--log`, the keystore's own file is named after it, so that two wallets can share a folder.

**Cost.** An operator may have two files to delete.

**Test.** `TestAHaltLastsBesideTheLogThatTheOperatorNamed`.
