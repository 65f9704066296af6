# Rolling upgrades

**The problem.** Three upgrades of four stopped the network, since relays talked only at one wire version.

| Option | Verdict |
|---|---|
| Each link uses the highest version that its two ends know | Enough for an encoding. A new rule for votes or disks needs every voter to change at the same slot |
| An operator turns each feature on at every relay | Nothing stops a relay from being missed, or from going back afterwards |
| A level that rises like a change of roster | Chosen. The fence that gives a slot one roster gives it one level, and a rise needed no new agreement |

**What holds a released level still.** Pinned bytes covered only three packages, and could be written anew at any time. `internal/lab/wire` reads every encoded type from the source, and its pin cannot be overwritten.

**Measured.** `tollgate devnet --scenario upgrade` restarts five relays 13 times: four forward, those four back, and then all forward, with a cut and a crash near the rise.
It ran on four cores of a busy machine, with slots of 3 s.

| Relays | Slots sold | Everywhere, p50 / p99 in ms |
|---|---|---|
| One binary that pretends to offer level 7 | 16 of 16 | 150 / 249 |
| Two binaries, of which the newer adds a field to votes and panics on a vote of the wrong level | 16 of 16 | 143 / 324 |

**What failed.** The scenario's burst first ended 400 ms into the slot. In Gloas its settled round then came after the deadline at 750 ms, so P5 had no evidence. The burst now ends at the slot's start.
