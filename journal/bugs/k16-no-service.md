# K16: no service though most regions have a relay (a limit)

**Found by** the project's own audits and notes.

**How it showed.** After a quorum reboots, the open auction and at worst the next are refused. After a sudden loss of most voters in most regions, the rest refuse until some return. And one of three starts of 1,000 relays was not ready in 53 s.

**Cause.** A vote is in memory only, so a voter that reboots cannot know the best bid or the claimed block of a slot that was on sale. A quorum is most voters of most regions, and only a quorum can move seats. The slow start is unexplained.

**Fix.** None. Each part has two runs that give some relays the same disks, clocks, chain and messages, and in one of which any answer would be wrong.

- **Reboot.** In one run every voter loses power at time t, in an auction whose best bid is 5. In the other every disk is snapshotted at t, a bid of 9 is acknowledged, and the voters boot on the snapshots.
  The disks are the same whatever is synced, so relays that keep the auction in the first run serve 5 in the second. The same holds for a signed block in place of the 9, and for any slot that was on sale before they booted.
  Syncing each vote would therefore trade this refusal for a stale header or a second block, wherever a quorum's machines are rolled back. Today that takes [several more faults](../../docs/dev/membership.md#the-limits).
- **Sudden loss.** Each region has three voters. In one run the first of each survives, and the others die. In the other those are only cut off from them, and acknowledge a bid, as they must, being a quorum.
  The first voters hear nothing in either run. If they serve in one, they serve a stale header in the other. Another choice of quorums does not help: the second voters can be the survivors just as well, and the two sets share no relay.
- **1,000 relays.** Not tried, for want of the machines.

**How soon it resumes.** In the simulator, every voter or a bare quorum booted at seven moments of a slot. They sold the next auction to go on sale whenever they had 100 ms before it.
With 10 ms they lost that one too, since their first replies already named it. So they resume within a slot of first hearing each other (`TestAQuorumThatRebootsSellsTheNextAuction`).
So does a quorum that is down for only an instant (`TestAQuorumThatRebootsInAnInstantLosesOnlyTheOpenAuction`).
In one run of five real relays, two were killed for good and three restarted with no checkpoint. They sold the next auction.

Judged on paper: a voter could go by the slot that was on sale as its machine booted, since real reboots last several slots. A snapshot that is attached to a standby machine would defeat that.
It would gain one slot at most, and only if relay and node were both up before that slot was announced.

**Tests.** `TestAQuorumThatRebootsKeepsTheOpenAuction` and `TestARelayInEveryRegionIsEnoughToServe` are expected failures. `TestAPowerLossInAnAuctionLooksLikeSnapshotsThatLackItsBids` plays the first pair, and checks that the disks are equal. The slow start has no test.

**Failed attempts.** Letting a witness vote again from the slot on its disk served a stale header in 12 of 400 seeds, where none failed without it.

**Cost.** None.

**Since.** A header that was served before a reboot now gets its block, if the voters went down at least 1.5 s before the slot. [The decision](../synced-votes.md) has the rule, and the proof for the rest.
