# M32: a proxy that barred version 2 of the duties left Gloas relays with none

**Found by** a tester (a model), on running relays. It came with the fix of [Y21](y21-wrong-dependent-root.md), and was never released.

**How it showed.** Each node's proxy answered that path with 403. `validators` and caps then got 503.

**Cause.** Relays fell back to version 1 only on the statuses that a node gives for an unknown path.

**Fix.** They do so on 401 and 403 too, and the manual names the path.

**Test.** Two new rows of `TestOnlyANodeWithoutVersion2GivesVersion1sDutiesInGloas`, which fails without the fix.
