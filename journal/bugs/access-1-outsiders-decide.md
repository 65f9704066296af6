# An expelled member, or a relay that nobody approved, could block builders and grant collateral (fixed)

**Found by** a tester (a model), on running relays at 1dbe5a1b.

**Cause.** Tables took records from any peer, and every relay of an unapproved file was a peer. An expelled relay also kept its failed commands, and a member that had missed the change took them and passed them on.

**Fix.** A relay checks the peer from which it takes a record, in writes, comparisons and gossip. It takes a decision only from a member, and only while a quorum has lately said that its own roster is in force. A relay that knows itself to be outside also refuses the command.

| Option | Result |
|---|---|
| Refuse only at the outsider's relay | Not enough. It may not know that it was removed, or may run v0.7.0 |
| Stamp each decision with its author and slot | Not built. A late relay cannot judge the stamp, a merge cannot be undone, and stored records have none |
| Take fresh gossip as proof that the roster is in force | Failed in 3 runs of 5. As a cut healed, the old roster's nodes made the late relay fresh some 200 ms before it took in the change. Gossip now counts only after 2 s with no gap |
| Ask a quorum before every write | Not built. It adds a round trip to proposers' preferences |

**The price.** Relays that are cut off from a quorum no longer pass decisions among themselves. They serve nothing meanwhile. After a gap of 2 s, a new decision takes a round trip longer to come in.

**What is left.** A refill that no member can complete in 1.5 s still takes a removed voter's copy, for as long as the old roster is in hand. These rules have unit and end-to-end tests, and are not in the protocol simulator.

**Tests.** `TestAnExpelledMembersCommandNeverReachesTheMembers` failed before the fix. `TestWhoseRecordsAreTakenIn` and `TestARelayThatMayHaveMissedAChangeTakesNoDecision` have each rule.
