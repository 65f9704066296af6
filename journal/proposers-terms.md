# Proposers' terms are fixed once for each slot

**Problem.** A bid is checked only where it enters, and every relay then serves it. So one relay with older or newer terms breaks them for the whole network.
A firm bid that got in cannot be taken out again, and has already pushed out the bids that it beat.

| Option | Outcome |
|---|---|
| Read a quorum as the auction opens, as for registrations | It fails the check below. Relays open at different moments, and again after a restart |
| Make each validator's terms a notice, as bans are | Not built. Those stay in memory, and a relay with an empty disk takes a round trip for every 250. Relays would still differ for 400 ms |
| Give each change the slot from which it binds | Not built. A write that failed can be on a minority, where some quorums see it and others do not |
| Check the winner again when it is served | Not built. It could only refuse the proposer, and needs the payload |
| Choose one reading for each slot and proposer, as for a payment cap | Chosen. The choice and its notice already run in the simulator |

"No terms" must be chosen too, or a relay that read none could differ from one that fixed some a moment later. That costs a read and three small writes a slot.
Voters do it a slot early, so no bid waits. The price is that a change takes up to three slots to bind.

The records are in the table of preferences. A new table would not count until every voter had been heard, so one dead voter during the upgrade would have stopped all bids.

**Who may set them.** helix takes terms with any registration, and resets them if there are none. Registrations are public, so here a request with no terms changes nothing.
Terms in the signed data of a request auth would need no token, but Commit-Boost's delegated auth has no room for them, and they would hold for one slot.

**The filter** runs in the relay. reth has one list for a whole node, so a simulator can neither apply it for some proposers nor keep to one edition.
It follows helix's rule that a change counts and a read does not. From Gloas on the access list shows all changes, senders included.
Senders are still recovered then, so that a block with a false list is refused at a relay with no simulator too.

`go test ./internal/chain/eth -run '^$' -bench CheckAddresses` checks 2,000 transactions and a 900 KiB access list. These are two runs on two cores of a busy AMD EPYC.

| Case | Time |
|---|---|
| The proposer has no filter | 5 ns |
| Every transaction is new | 85 and 98 ms |
| Every transaction was in an earlier bid | 1.2 and 1.7 ms |

**Checking it.** `tollgate devnet --scenario terms` was also run on relays that only read a quorum as the auction opened. At first they passed, because the scenario's changes and faults did not fall between two relays' reads.
With its changes later in the slot, and its cut and wipe ending after those, they break P8 on seed 1.
