# Repair waited an hour for a dead voter that it did not need

**Found by** a tester of the fix for [K2](k2-removed-relay.md) (a model), on running relays.

**How it showed.** A dead voter was replaced, and another was stopped for three slots just then. With that one back on its intact disk, `REPAIR` stayed at 1.

**Cause.** An audit without both marked the former voter as needed, and only its own answer cleared that.

**Fix.** The mark is a set of slots, and a later audit that can do without the former voter takes its slots out.

**Tests.** `TestADeadFormerVoterIsDoneWithoutOnceAnIntactOneIsBack` fails without the fix.

**Failed attempts.** None.

**Cost.** None.
