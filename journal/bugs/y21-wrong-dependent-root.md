# Y21: one failed request gave Gloas duties a wrong dependent root

**How it showed.** A tester (a model) read it in the code. The next epoch's duties are kept, so they could name a root that no proposer's preferences do. It was not shown on running relays.

**Cause.** Any failure of version 2 fell back to version 1, whose root is an epoch later.

**Fix.** Only a node that lacks version 2 is asked for version 1.

**Test.** `TestOnlyANodeWithoutVersion2GivesVersion1sDutiesInGloas` failed before the fix.
