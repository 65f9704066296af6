# K15: a snapshot, lost disks or a wrong waiver can revive an old roster (open)

**Found by** the project's own simulator and notes.

**How it showed.** A quorum of an old roster serves again after a newer one has taken over, so each side can serve a header and release a block. It takes an unmarked block-level snapshot that nobody in reach can contradict, or the loss of every disk of the old roster that knew of the change, or `recover --without` for a voter that still runs. It has been shown only in the simulator.

**Cause.** In each case the relays that serve have no record of the change, and can reach nobody who has.

**Fix.** None.

- **Snapshot.** To the relays in reach, the run is the same as one in which the voter lost power as the snapshot was taken and the silent voters died. There a quorum with intact disks must restart by itself. No rule can refuse in one run and serve in the other.
- **Lost disks.** If all the old voters lose their disks, the run is the same as the network's founding. If one keeps its disk, a fix is possible: see below.
- **Waiver.** A voter that is cut off cannot be told from one that is switched off. The command exists to supply that fact.

**Tests.** `TestASnapshotThatNobodyInReachCanContradictRevivesNoRoster`, `TestDisksLostAroundAChangeReviveNoRoster` and `TestAWrongWaiverRevivesNoRoster` are expected failures.

**Failed attempts.** Having a witness wait for every voter after a reboot cured the snapshot's test. It failed `TestABareQuorumWithIntactDisksRestartsByItself`, so a power cut would stop the network while any voter is dead.

Having voters wait for an operator when those that lost their disks are a quorum, and another shows that the network has run, cured the lost disks' test. It failed `TestWipedVotersLearnOfAChangeFromAnyMember`, `TestTheOldFileUnsticksAChangeThatOnlyALeaverRemembers` and 3 of 400 seeds, since no command gives that consent when no voter is gone. With such a command it is worth trying again.

**Cost.** None.
