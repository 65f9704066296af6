# O1: a voter that has approved its own removal cannot restart

**How it showed.** A tester (a model) approved a change that replaced a voter a day later. That voter crashed and would not start, so with one more voter down the network refused.

**Cause.** Approving writes the proposal over `roster.toml`. A start looked in the data folder only if that file gave the relay new keys, and not if it left the relay out.

**Fix.** One rule serves both: if a later file drops the relay's id, it starts as the relay of the newest saved roster that has its name and keys.
A second file for proposals was not chosen, since newcomers and v0.6.0's manual both rely on the one file.

**Test.** `TestAVoterThatApprovesItsOwnRemovalCanRestart` failed before the fix.
