# coop-2 11: a renamed relay could not restart (fixed)

**Found by** a tester (a model), following the manual.

**How it showed.** The relay's name was edited in each roster. All went on, until its next start failed with "has no relay named".

**Cause.** A relay found itself in the roster only by the `name` in its own settings, which the manual did not say to change.

**Fix.** A relay whose folder has run takes the name under which the roster lists its keys. On an empty folder it still refuses, since the key file may be another's, and says which name to set. `roster approve` finds the relay by its key too.

**What is left.** A statement lists a renamed member under both names.

**Cost.** None.

**Test.** `TestARelayThatHasRunStartsUnderTheNameThatItsRosterNowGivesIt` failed before.
