# Testing the money and the books

A tester (a model) that wrote none of it did the six jobs from the manual, on three relays that it set up by hand, and then on devnets under load. The chain was the scripted one, with epochs of two slots.

## Found and fixed

| Fault | Seen as | Fix |
|---|---|---|
| A theft with no payload was only a missed payload | A block signed with the builder's key took 2 ETH, four times the limit. No relay said `stake_strayed`, so an unattended refill would have gone on | A missed block is a stray if the slot's whole list of bids lacks its hash and value |
| A spare's stake was a difference, and hid any loss beside it | "10.85 ETH more than its deposits explain", after every move to a funded spare | Balances are compared by builder. The statement says when one enters, and with how much |
| A removed member had two rows | `r3` and `relay 3`. With real epochs, its last two or three would have gone under the number | Each part of a sale carries its relay's name |
| By builder, a deposit went to whoever built its block | 6.73 ETH in a block builder's row | It goes to `(none)`, as by member |
| No list of validators worked in Izar | A node's 40-byte keys were refused, and BLS keys were "on another chain" | Both forms are read, and BLS keys get the true reason |
| `acts` gave a listing's default limit as 0 | The relays allowed 1 ETH | It gives the default |
| A title or `sep=` above a CSV's heading | 3 of 115 variants of the lists. None was misread | Up to ten such lines are passed over, if they have no key |

The first fix for the names was wrong. It took the cause to be a joiner that never had the old roster, and left the page to the other voters. On running relays none could write it, since all forget a roster within slots.

## What held

| Run | Result |
|---|---|
| Reorgs, a withheld payload, two wipes, a kill, a move and a retention of 60 s | 18 debts matched the chain to the wei, at a wiped voter too |
| Gloas, Heze and Izar, with a move in Izar and two kills | 19 debts matched, and P10 held |
| Every relay frozen in the old builder's last slot, with a joiner that had only the new key | The stake stopped after the next slot's sale, which was bid before the miss was known. The statement named the debt |
| A refill that was killed before and after sending, with a node that lied about nonces and errors | Four deposits, which came to exactly the limit. A second copy refused to start |
| The audit of replacing builders with falling bids, under random faults | 34 of 34 slots were `best` |
| The audit with gossiped bids | 19 of 20. In the other, a starved relay gossiped a bid 420 ms after it was beaten, so `short` was true |

One run is void: its mock simulator lacked Heze's lists, and other work had its cores. Two of its envelopes took 1.5 s. With the lists it passed.

## Left

- A theft is noticed five or six slots late, and the refill sent one deposit in that time. On mainnet that needs a thief who reveals its payload, since the stake pays for a missed one epochs later.
- Sales begin a slot after the builder is active, as [the design](money.md) says.
- The statement cannot tell a theft with no payload from a miss, and does not read the wallet's balance.
- The audit judges a gossiped sale at the time of its gossip. Bids that came between then and the proposer's choice count as too late.
- A relay that is removed and killed at once leaves its last sale with no taker.
- Not tried: a lying beacon node, two refills with different logs, and the dashboard in Grafana.
