# X16: a backup brought back an approval that had been withdrawn

**How it showed.** A model read it in the records. On running relays, a voter that approved, was backed up, withdrew and was restored approved again.

**Cause.** A copied folder lost its claim to be a witness, but not its approval.

**Fix.** It loses both, and so does a snapshot that peers expose. The seal keeps the doubt until `rosters.json` has been written again, so a second start does not undo that.

**Test.** `TestACopyOfAFolderHasNoApprovalEvenIfItsFirstRunSavesNothing`.

**Cost.** An operator who restores or moves a folder must approve again.
