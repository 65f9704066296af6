# E6: Prysm's fork choice was read as empty

**Found by** a tester (a model), from Prysm's source and with a mock of it. After a gap in the events, every relay refused the open Gloas auction.

**Cause.** Prysm sends no `data` wrapper, and gives the committee's counts in the `extra_data` of a block's `pending` node.

**Fix.** Both forms are read. No real Prysm was run. The cost is a copy of each node's `extra_data` while the answer is read.

**Test.** `TestAForkChoiceIsReadInPrysmsFormToo`.
