# J2: settings are adopted over a file that nobody has compared (fixed)

**Found by** a tester (a model). Three of five relays were started on the new release with another `wallet`, without `tollgate change-over`. They adopted it beside two running old relays, and took a staked bid that paid it.

**Cause.** The adoption awaited no relay that ran an earlier release, and a silent one for only 30 s. It relied on the command to have compared the files, and could not tell whether that was run.
Old relays show their terms only in the old protocol's roll call, and store no copy.

| Option | Cost |
|---|---|
| Await every relay, for as long as it takes | One late operator or dead member stops the stake, until a roster without it is approved |
| Await old relays for 30 s too | This was run: it lost 2 of 8 slots in a change-over with late operators, and adopts the same file in the end |
| **The command notes whose files it found to match, and every other relay is awaited** | Chosen. The command writes one file in the data folder. No voter needs a peer's note, since any one may propose |
| New relays read the old roll call | It brings back a part of the old protocol, and a silent relay is still unseen |

**Fix.** There is one rule, and no timer: a voter proposes its settings once it has seen every relay's file to match. The note counts as having seen them.
An old voter lists only the relays that are amiss, and learns that eight at a time. So the command watches it for a whole roll call first, and waits if the file on disk is not the one that the relay has shown.

**Cost.** A member that is down before the change-over stops the stake until it returns, or a roster without it is approved. The command says so beforehand.

**Tests.** `TestNoPolicyIsAdoptedOverAFileThatWasNeverSeen`, `TestAVoterNotesJustTheRelaysWhoseFilesItSaw`, and `policy-files-match` in the simulator, with two new mutants.
