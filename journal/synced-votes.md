# Votes for a signed block, and the disk

**The problem.** A vote counted for 1 s from when it was asked for, so that a voter that restarts could wait its old votes out. With a round trip of over 1 s no block could claim its slot, and a late envelope became a missing one.
And after a quorum's reboot nobody could vote in the open slots, so a header that had been served lost its block (K16). P6 was to stay as it is: one block for a proposer, whatever fails, and whatever the clocks say.

| Option | Why not |
|---|---|
| Let every vote count for 4 s | Every restart waits 4 s, and the cliff only moves |
| Release a Gloas block on its attestations, with no claim | A relay that has not heard of the first block releases a second |
| Count only synced votes | It is the simplest. But disks that stall after the header then cost the block, which v0.7.0 delivers in 600 ms |
| Let unsynced votes release a block only once it has 80% of the attestations | It does nothing before Gloas, and delays those envelopes. A quorum that then reboots before 3 s can still vote for a second block |
| Let a rebooted voter vote if its clock says that the slot has not begun | It costs nothing, but clocks that go back across the reboot release two blocks |
| **Count synced votes for 6 s, and warn the disk before any unsynced vote** | Chosen |

## Why it is safe

A block wins with a quorum of synced votes, or with a quorum of votes of any kind that are all under 1 s old. Take a voter that is in both of two blocks' quorums.

- **Its first vote was synced.** It has kept its memory, or has reloaded the vote, or knows that its disk may have lost it and sits the slot out. `Record.ClaimsFrom` keeps that across later restarts.
- **It was not.** Then the first block won within 1 s, and the disk had `Record.Hasty` at that slot. So after a reboot the voter votes only once a quorum without it has vouched for the slot, over 1 s later, and one of those knows the block.

A first draft let old synced votes and new unsynced ones make a quorum together. It fails: two regions sync their votes and are restored, a third votes unsynced and reboots, and the first two then vouch that nothing was decided.
`TestOldVotesAndUnsyncedOnesMakeNoQuorum` plays that. A lien's vote lasts longer too, so a lien now goes to a quorum for 6.3 s after a refill, and not for 1.05 s.

A snapshot that is restored unmarked is outside the promises, and now has less slack. To keep most of it, a voter goes by its disk alone only once it has heard every voter, or if its run began before the slot, or if a whole quorum has forgotten the slot.
So a block is still lost if a voter is silent, only part of a bare quorum has rebooted, and that part comes back after the slot has begun.

A tester then released two blocks, by restarting voters twice with no `sales/`. The first run made a blank file, and had yet to save `ClaimsFrom`. The loss is now written beside the file before anything can repair it (`TestALossOutlastsTheFilesRepairUntilTheVoterHasMovedOn`).

## What is left of K16, and why

A quorum that goes down later than 1.5 s before the slot still loses the block. Take two runs in which the disks take no write from some moment on. In one a block is released on unsynced votes, and in the other none has come. All voters then reboot, with the same disks.
A rule that votes in the second run votes for a second block in the first. So at each moment a network can outlast stalled disks or a reboot, and not both. The warning picks the moment. Proposers ask after it, and a stall of most disks is far likelier than most machines rebooting within a slot.

## Cost

- One more save of `voter.json` in each slot, 1.5 s before it. A disk that took longer over its last save starts earlier by twice that.
- If most disks stall before that save, the slot's headers are refused. v0.7.0 sold the bids that were already saved. A header that was served before such a stall waits for the disks.
- A voter that has lost its disk gives no vote for the blocks of the slots that were open, where it used to after 1 s. If no quorum is left without it, headers are refused, as in seed 750000000095 with three wipes in one slot.
  The simulator's checks of availability and delivery now leave such a voter out for those slots. Voters could instead say in their votes who has lost a disk, so that its old vote is dropped. That was not built.
- Slow links and stalled disks together still lose the block.
- All of it needs level 9. At level 8 votes are as in v0.7.0.

`internal/lab/sim/claims_test.go` plays reboots, wipes, restores, read errors and stalled disks against two signed blocks, in both forks. Ten mutants each take out one rule.
