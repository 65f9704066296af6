# The last check of the money

A tester (a model) that wrote none of it did the six jobs from the manual, on three to five relays that it set up by hand. The chain was the scripted one, with slots of 4 s and epochs of two slots.
Each relay had a proxy before its beacon node and its simulator, which hid or changed answers. Gifts to the wallet were such changes, and refills and one theft were real transactions. The load and the chain were rebuilt to pay the tester's wallet. The relays were unchanged.

## Found and fixed

| Fault | Seen as | Fix |
|---|---|---|
| One node's word made a pending builder active | With that node's unrealized finalized epoch one too high, its relay served 7 headers and gossiped 5 bids, an epoch early | A voter of another region must have the same forecast. Then none was served, and the true first slot still sold |
| Terms could not change while the builder was pending | `terms addresses` failed, saying that peers had not confirmed the clock. Tokens and proposers' terms use the same test | Dating a change no longer waits for the builder |
| An unread wallet was named only if it had takings | With every simulator dead, nothing sells. A theft in those epochs gave "Differences: 0" | A page marks each payload that it could not check, and the statement names the first and last |
| A refill just before a move was called a theft | "2.000000001 ETH less", for a refill in an epoch's last slot, seven slots before the move | The page looks for that deposit under the former builder's key too |

A bound on the forecast was the other fix for the first: no block can finalize its own epoch. It would miss a wrong answer while finality stalls, which is when it matters.

## What held

| Run | Result |
|---|---|
| The builder's first active slot: plain, after a reorg, with one relay killed, and with all killed two slots before | Headers in that slot, and none before |
| Finality stalls, or a reorg brings a parent that does not finalize the deposit | No header and no gossip on such a parent |
| No node shows its fork choice, or one does not | All relays, or that one, began a slot later |
| A kill, a wipe, a reorg, a withheld payload, a missed slot, a dead simulator, a refill and a theft | 10 debts, the wallet and the stake matched the tester's sum of the chain's record to the wei, at the wiped voter too. The theft was named, and the refill was not |
| Gifts of 7 wei and 0.1 ETH, with one simulator dead | Each was named in its slot |
| A refill, then a removal and a move, with replacing builders and falling bids | 15 of 15 slots with bids sold, and the audit called each `best` |
| `expel`, seeds 2793620046 before the fixes, and 3234911403 and 18582676 after | 10 of 10 slots sold in each. The last shared two cores with two other networks, and refused 4 requests with no known cause in the slot of the kill. That was not traced |
| A running network approves its builder before the fork | The first active slot sold, with no restart |
| The run with faults again, after the fixes | 11 debts matched to the wei |
| `BenchmarkAYearsStatement`, on 16 shared cores at low priority | 36 to 38 s in each of four forms, one run each. The whole command had not ended after ten minutes, and was stopped |

## Left

- **A roster's `index` is believed until a node answers.** With it set for a pending builder, a relay that restarted while its node refused the look-up served 14 headers, in both of two runs. The manual now says when to leave it out.
- Bids get 200 while the builder is pending, though none is served.
- The runway starts too long. In the fifth slot of sales the pace was 0.23 ETH, and those slots had cost 0.44 each.
- As a move takes over, `status` reports `settings_differ` because of the removed relay.
- Messages call the folder `builder_keys`, which is its setting. The folder is `builder-keys`.
- By reading only: a gift in a refill's block that exceeds its gas is named as a loss of the rest. And a node that calls a pending builder active is believed, as it is about the balance.
- Not tried: Grafana, and any real client.
