# Changing the roster

## The problem

Quorums of two rosters need not overlap. With five regions of one voter, replace E by F: {C, D, E} is a quorum of the old
roster and {A, B, F} of the new. If members swap files at their own pace, both sides can acknowledge bids and release a block
for one slot. The old roster must provably stop before the new one starts.

## Options

Only the last was built. The others were weighed by reasoning, with no measurements.

| Option | Why not |
|---|---|
| Every file names a slot, and relays switch by themselves | A relay that missed the file keeps voting. Enough of them are a second network. |
| Allow only changes whose quorums overlap | A region of one voter could never be changed. |
| One node that looks up the roster for each slot | Freshness, tips, gates and gossip are all indexed by roster. Most of the node would change. |
| Promise the first successor seen, as claims do | Two rivals can split the voters. Neither takes over, the old roster has stopped, and only a forced restart helps. |
| **Paxos on the successor, with one node for each roster** | Chosen. A stalled round is finished by any voter. |

The Paxos state is a value that merges, carried in every gossip reply. That gave two things for nothing. A restarted voter
recovers it as it does claims. And a relay that is fresh enough to answer has heard of the handover, so it cannot say "no bid"
for a slot that has moved on. In steady state it costs 20 bytes a reply or less, counting the roster's fingerprint.

## Smaller choices

- **Ask before promising.** Nothing is proposed until a quorum backs one file, and the proposer has seen the new roster form a
  quorum. Rival files and mistyped addresses then cost nothing.
- **The first slot is a lower bound.** The proposer moves it to three slots ahead if the file came late.
- **A new key is a new id.** Otherwise the old and new machines could both speak for one voter, to different peers.
- **Leavers take no part in repair.** They may be dead, or have a stolen key. The price is a limit on the size of one change,
  and as little as one copy of a bid until repair has run.

## Results

On a shared 32-core machine.

- The 2,000 roster seeds below 20,000 broke no promise. The 400 calm ones held every slot's auction at every member. Of the
  1,600 with faults and rivals, 2 never finished the change. Both had damaged every disk.
- Five processes under load went through a removal, an addition, a key rotation and a rebuild from the first files. All 22
  slots were delivered and the checker was clean, also on two cores and with the race detector.
- Five rules were removed, one at a time. The simulator caught three. It missed "an earlier proposal is carried on" and "a pact
  survives a cold start" in 10,000 seeds each, since gossip ends a round before a rival can begin. `handover/handover_test.go` runs
  the agreement alone on bad links and catches both within 20 seeds.
- **No test catches a sixth removal:** that a leader waits for a quorum to join its round before it proposes. That rests on
  the usual argument for Paxos.

## Wrong guesses

- A relay whose only roster was a candidate passed requests to it. When a rival won, the candidate was dropped and they were
  never answered. The simulator found this.
- At first only a relay that was not ready asked its peers about newer rosters. A quorum that has forgotten a change is ready,
  so it might never have found out. Voters now ask every 2 s.
- We took the exception to end whenever links heal. A longer sweep found a revived roster that handed over to a rival, which
  lasts. Relays report it and keep serving, since one stale relay could otherwise halt a healthy network.
- The manual said that the old roster revives only if it is cut off. It revived first, and asked one random voter every 250 ms
  or 2 s. If every old voter was wiped, it never asked anyone who knew.

## Lost disks

A wiped voter whose peers missed the change sees what it would see if there had been no change and the rest were down, so
[the exception cannot be closed](recovery-and-claims.md#what-cannot-be-removed). Three rules narrow it to that case.

| Rule | Cost |
|---|---|
| A voter that is not ready asks every voter which roster reigns, and its roll call waits for the replies | One small message a voter every 250 ms |
| A relay that gets a message under an unknown roster asks the sender | One more, every 250 ms |
| A voter that had a newer file before it had the roster must have lost its disk. It then needs a quorum without it, or every voter | A change stalls if a disk is lost during it and only a bare quorum is left, until an operator puts the old file back |

Two stronger rules were set aside, by reasoning. Doubting every start during a change would cover most rolled-back disks, but a
power cut during the replacement of a dead voter would then stop the network. Counting only the promises of voters that have the new
file would make that file evidence at all of them, but a withdrawn file would then leave the slots fenced for good.
