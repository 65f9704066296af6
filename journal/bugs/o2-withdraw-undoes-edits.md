# O2: withdrawing a change undoes other edits

**How it showed.** A tester (a model) gave a voter a new address in the waiting file, as the manual says, and then withdrew the change. The old address came back, and the voter was cut off.

**Cause.** `roster withdraw` and `roster show` used the agreed document as it was before the proposal was installed.

**Fix.** Both take from a waiting file all that is no part of a fingerprint, matching relays by peer key. An older or rival file gives nothing, since it may be the stale one.

**Cost.** An edit that came with the proposal stays too. It needed no approval, and applied as soon as the file was installed.

**Test.** `TestEditsOfAWaitingFileOutliveItsChange` failed before the fix.
