# Voters that were restored by the manual ran a replaced roster, and sold a slot to an old fee recipient

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** Three voters were snapshotted, a change added two more, and validators changed their fee recipients. All went down. The three were restored as the manual says, with `voter.json` deleted and the newest roster installed.
They started without the other two, agreed on the change a second time, and delivered a block that paid an old recipient.

**Cause.** A quorum with no `voter.json` starts by itself, like a new network. The installed file showed that it was not one, and nothing looked at that.

**Fix.** Such a quorum waits for the operator if a later version of the roster is installed.

A slip in writing the test showed a sibling. If just one backup kept its `voter.json`, the others waited on its memory, but it did not, and its start let them go too. A voter now counts its own memory.

**Tests.** The simulator's stories `TestVotersWhoseFileIsNewerThanTheirSnapshotsReviveNoRoster` and `TestOneBackupThatRemembersTheOthersRevivesNoRoster` each fail without their part. The tester's case and its control pass.

**Failed attempts.** None. Waiting whenever `rosters.json` exists would also cover the old file, but every upgrade from a release with no `voter.json` would then need the command. That case stays in [K15](k15-revived-roster.md).

**Cost.** None measured. It needs a quorum that has lost its records.
