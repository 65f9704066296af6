# K16: no service though most regions have a relay (open)

**Found by** the project's own audits and notes.

**How it showed.** After a quorum reboots, the open auction and at worst the next are refused. After a sudden loss of most voters in most regions, the rest refuse until some return. And one of three starts of 1,000 relays was not ready in 53 s.

**Cause.** A vote is in memory only, so a voter that reboots cannot know the best bid or the claimed block of a slot that was on sale. A quorum is most voters of most regions, and only a quorum can move seats. The slow start is unexplained.

**Fix.** None.

- **Reboot.** Syncing each vote would keep the auction. It would put a second sync in every bid's path, and a snapshot of the disk would then give a stale header with no further fault. It was not built.
- **Sudden loss.** No fix is possible. With three voters a region, two sets that each have a relay in every region can be cut off from each other, and neither can tell that from the other's death. If both served, each would miss the other's acknowledged bids.
- **1,000 relays.** Not tried, for want of the machines.

**Tests.** `TestAQuorumThatRebootsKeepsTheOpenAuction` and `TestARelayInEveryRegionIsEnoughToServe` are expected failures. The slow start has no test.

**Failed attempts.** Letting a witness vote again from the slot on its disk served a stale header in 12 of 400 seeds, where none failed without it.

**Cost.** None.
