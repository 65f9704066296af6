# K15: a snapshot, lost disks or a wrong waiver can revive an old roster (open)

**Found by** the project's own simulator and notes.

**How it showed.** A quorum of an old roster serves again after a newer one has taken over, so each side can serve a header and release a block. It takes an unmarked block-level snapshot that nobody in reach can contradict, or the loss of every disk of the old roster, or `recover --without` for a voter that still runs. It has been shown only in the simulator.

**Cause.** In each case the relays that serve have no record of the change, and can reach nobody who has.

**Fix.** Only for lost disks, and only if a voter that heard the others vote has kept its own. A quorum that has lost its disks then waits for `tollgate recover --lost-disks`, before which the operator must ask whether the roster has been replaced. The rest has no fix:

- **Snapshot.** To the relays in reach, the run is the same as one in which the voter lost power as the snapshot was taken and the silent voters died. There a quorum with intact disks must restart by itself. No rule can refuse in one run and serve in the other.
- **Lost disks.** If all the old voters lose their disks, the run is the same as the network's founding. If they are all restored from backups, it is the same as a rollback of the whole network.
- **Waiver.** A voter that is cut off cannot be told from one that is switched off. The command exists to supply that fact.

**Tests.** `TestASnapshotThatNobodyInReachCanContradictRevivesNoRoster` and `TestAWrongWaiverRevivesNoRoster` are expected failures. `TestDisksLostAroundAChangeReviveNoRoster` was one, and now passes.
`TestAQuorumThatLostItsDisksWaitsForTheOperator` runs the command on real relays.

**Failed attempts.** Having a witness wait for every voter after a reboot cured the snapshot's test. It failed `TestABareQuorumWithIntactDisksRestartsByItself`, so a power cut would stop the network while any voter is dead.

The first try at lost disks had no command by which to consent when no voter is gone, and so stopped the network for good. The second ignored the command at a voter that had once been told to do without another,
as a tester (a model) found (`TestAnEarlierWaiverDoesNotHideConsent`).

**Cost.** A quorum that loses its disks no longer starts by itself if another voter has kept its own. Nor does one that has dropped a roster for a rival file and must take it up again. `TestWipedVotersLearnOfAChangeFromAnyMember`, `TestTheOldFileUnsticksAChangeThatOnlyALeaverRemembers` and the
simulator's seeds that change the roster now give the command when status asks for it. They fail if it is asked for while the disks show no quorum without its records.
A second upgrade after a rollback can need the command too, if most machines remember the newer folders and another does not.
