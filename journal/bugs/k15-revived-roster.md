# K15: a snapshot, lost disks or a wrong waiver can revive an old roster (fixed where it can be)

**Found by** the project's own simulator and notes.

**How it showed.** A quorum of an old roster serves again after a newer one has taken over, so each side can serve a header and release a block. It takes an unmarked block-level snapshot that nobody in reach can contradict, or the loss of every `voter.json` of the old roster, or `recover --without` for a voter that still runs. It has been shown only in the simulator.

**Cause.** In each case the relays that serve have no record of the change, and can reach nobody who has.

**Fix.** For disks that are lost or restored, as long as any old voter's folder remembers another voting. A quorum of such voters then waits for `tollgate recover --lost-disks`, before which the operator must ask whether the roster has been replaced.
At first only an intact folder's memory counted, so old voters that were all restored from backups ran the old roster by themselves. A backup's memory now counts too.

**Why the rest has no fix.** A relay acts on its disk, its files, its clock, the chain and the messages that reach it. Each pair of runs below gives some relays the same of all five. Version 1 has voters A, B and C, and version 2 has D in A's place.

| Part | The run in which they must serve version 1 | The run in which they must not | The same for |
|---|---|---|---|
| Snapshot | C is cut off. At time t, A dies and B loses power. Later B boots, and reaches C. They are a quorum with intact disks. | C is cut off. At t, B's disk is snapshotted. A and B hand over to version 2. Later B boots on the snapshot, and reaches only C. | B and C |
| Empty disks | A, B and C found the network. | They hand over to version 2. All three lose their disks, start on the old file, and do not reach D. | A, B and C |
| Waiver | C is cut off. A dies, and B loses its disk. B reaches C, and the operator gives A up. | C is cut off. A and B hand over to version 2, and B loses its disk. B reaches only C, and the operator gives A up. | B and C |

Nor can A and B refuse to hand over without C, since to them that is the run in which C has died and must be done without. So only a fact from outside can separate a pair.
For a snapshot the operator gives it by deleting `voter.json`, and the waiver is itself that fact. For empty disks it is a command at every founding.

**The founding.** A quorum with no records now always needs an operator's word, under any roster. `tollgate found` gives it for a new network. `tollgate roster assemble` and `roster refound` give it for ten minutes, as `found_by`, and write a random `identity`.
The time is judged by the median of the voters' clocks, so one wrong clock founds nothing. A file of an earlier release has no `found_by`, and never founds a network by itself.
That stopped a network from being founded again by hand, under a new name, which an independent test does. So an intact folder that last ran another network now counts as the word too: it can have forgotten nothing of this one.

| Option | Verdict |
|---|---|
| A random identity in the file, and nothing more | It keeps two foundings apart. Wiped voters still have the old file, so it does not stop this bug |
| An identity that the voters draw as they found | The revived network gets another, and serves beside the real one with the same signing keys |
| Always wait for `tollgate found` | No gap. Every script that assembles a roster and starts relays would hang, and so would every independent test |
| The word lasts ten minutes | Chosen. What is left is a network that changes its roster and loses every old voter's disk within ten minutes of being assembled |

**Tests.** `TestASnapshotFromBeforeAChangeLooksLikeAPowerLoss` and `TestAWrongWaiverLooksLikeARightOne` play both runs of a pair, and check that the disks are equal.
`TestASnapshotThatNobodyInReachCanContradictRevivesNoRoster` and `TestAWrongWaiverRevivesNoRoster` are expected failures. `TestVotersThatAreAllWipedReviveNoRoster` was one until the founding had a command, which `TestEmptyDisksOnAnOldFileFoundNothingWithoutTheCommand` runs on real relays.
`TestDisksLostAroundAChangeReviveNoRoster` and `TestVotersThatAreAllRestoredReviveNoRoster` failed before the fix. `TestAQuorumThatLostItsDisksWaitsForTheOperator` and `TestANetworkThatIsRestoredWholeWaitsForTheOperator` run the command on real relays.

**Failed attempts.** Having a witness wait for every voter after a reboot cured the snapshot's test. It failed `TestABareQuorumWithIntactDisksRestartsByItself`, so a power cut would stop the network while any voter is dead.

The first try at lost disks had no command by which to consent when no voter is gone, and so stopped the network for good. The second ignored the command at a voter that had once been told to do without another,
as a tester (a model) found (`TestAnEarlierWaiverDoesNotHideConsent`).

The first try at backups counted any voter's memory. Voters that had all dropped a candidate and taken it up again then waited for the command, with no disk lost, in one fresh seed of 100 with changes that overlap.
A memory now counts only from a folder that has run under the roster.

**Cost.** A quorum that loses its disks no longer starts by itself if another voter has kept its own, and a quorum whose folders are restored, moved or given a new owner at once never does. Nor does a quorum that has dropped a roster for a rival file and must take it up again. `TestWipedVotersLearnOfAChangeFromAnyMember`, `TestTheOldFileUnsticksAChangeThatOnlyALeaverRemembers` and the
simulator's seeds that change the roster now give the command when status asks for it. They fail if it is asked for while the disks show no quorum without its records.
A second upgrade after a rollback came to need the command too, as each machine remembered a newer folder. That memory is now ignored if an earlier release has sealed the folder since
(`TestAFolderThatAnEarlierReleaseHasRunOnSinceIsNotAnOlderOne`).
