# The stake's history

Four finds had one root: relays forget a roster within slots, and then judge old slots by the new builder and wallet (stake 2, 5, 6 and 10). Three more had another: only the newest audit knew of a theft (stake 4, 7 and 8).

`stake.History` now keeps both for good. It has each tenure (first slot, builder, wallet and limit), each builder's index and key on the chain, and the strays with those that are accepted.

| Where to keep it | Verdict |
|---|---|
| More fields in the book | v0.7.0 refuses a book of another size, and the book is in a message between relays. It would wait for level 9, and so would the fixes |
| A table of its own | It has no quorum until most voters have upgraded, and needs its own folder in backups and restores |
| Old rosters in `rosters.json` | A joiner never had them, and they lack the builders' indexes |
| **Notes in the stake's table, in the form of its chosen policy** | Chosen. A note's key is the hash of its content, so notes never conflict. v0.7.0 stores and passes on any record of that form, and heeds only its own key. So it works at level 8, and outlasts a roll-back |

A relay writes tenures only while it is in touch with a quorum and its table is settled. Until then its audits do not move the book on, so those blocks are read again.
A tenure is never rewritten. If the roster in force differs from the history, as after a new founding, a new tenure begins at the slot on sale.

The history begins with the roster that is in force when the first relay upgrades. Earlier slots are judged by their rows, as before, and their pages say that the wallet is unchecked.

A stray is noted as soon as it is found, and not when its slot is settled. The later moment would let a late row withdraw a false report, but a restart would then hide a true one for a slot or two, and a refill could go in that gap.
