# One wipe put an edited file's builders in force (fixed)

**Found by** a tester (a model), on running relays at 1dbe5a1b.

**Cause.** Any empty folder on a first roster was taken for a founding.

**Fix.** A relay adds its file's builders to a list that has entries only if it was running before that roster took over.

**Test.** `TestAWipeDoesNotListTheBuildersOfAnEditedFile`.
