# One relay's file still decided for all (fixed, but for its own machines)

**Found by** a tester (a model), on five running relays around mock beacon nodes. E is the relay that was edited.

| At E | What happened | Now |
|---|---|---|
| `simulator = "none"`, in a network with no wallet | A listed builder's invalid block of 0.4 ETH was served everywhere | A relay with no simulator takes bids only once a quorum of voters has said that it has none either |
| `blocked` in the roster file, and a restart, in a network with no decision about a builder. A new disk does the same in any first roster | That builder was refused at every relay | A file seeds the list only if a quorum's files have the same builders |
| An ignored `wallet` in a roster of v0.6.1, and then `roster refound` | It printed "It changes none of the settings", and the new network paid the edited wallet | `refound`, `next` and `show` take the adopted settings, from the stopped relay's table if need be. With no relay at hand they list the file's, to be compared |
| Another `wallet` in a first roster, and a new disk | E took no bid, but its duties told builders to pay that wallet, and `status` called it agreed | Until it has run with a quorum, E refuses duties that would name a wallet, and lists nothing as agreed |

`require_simulator` by default lost: a network with no simulator would stop selling at its upgrade, and one founded earlier would never get it.
"No voter has one" lost too, since then one member that adds a simulator would stop the others.

**Open, as [J1](j1-one-simulator.md).** A `simulators` URL whose server passes any block. With one at E, an invalid block won and 0.4 ETH of stake was lost, after which the stake stopped. Only a second relay's simulation would show it, which doubles the work and adds a crossing to every bid.

**Tests.** `TestOnlyAQuorumMayGoWithoutSimulators`, `TestOneRelaysFileBlocksNobodyThoughItsDiskIsNew`, `TestAnIgnoredEditStaysOutOfANewFounding` and `TestARelayWithANewDiskNamesNoWalletFromAnEditedFile`.
