# J2: settings are adopted over a file that nobody has compared (open)

**Found by** a tester (a model). Three of five relays were started on the new release with another `wallet`, without `tollgate change-over`. They adopted it beside two running old relays, and took a staked bid that paid it.

**Cause.** The adoption awaits no relay that runs an earlier release, and a silent one for only 30 s. It relies on the command to have compared the files, and cannot tell whether that was run.
Old relays show their terms only in the old protocol's roll call, and store no copy.

| Option | Cost |
|---|---|
| Await every relay, for as long as it takes | One late operator or dead member stops the stake, until a roster without it is approved |
| Await old relays for 30 s too | This was run: it lost 2 of 8 slots in a change-over with late operators, and adopts the same file in the end |
| The command leaves a note of the terms that it found everywhere. A voter with no such note awaits every relay | The likeliest fix. The command must write in the data folder, which it now leaves alone, and a voter with a new disk needs a peer's note |
| New relays read the old roll call | It brings back a part of the old protocol, and a silent relay is still unseen |

**Test.** `TestNoPolicyIsAdoptedOverAFileThatWasNeverSeen`.
