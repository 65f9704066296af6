# Independent check of replaceable bids

A model that wrote none of the code did this check, on relay and gateway processes. Its rig has its own clients, encoders, mock beacon nodes and mock simulator, and is not in the repository.

## Promises and results

| Promise | Result |
|---|---|
| A served header is delivered, even after it was replaced | Held, also after the serving relay was killed, and after all were |
| A replaced bid is not served 400 ms after its replacement's answer (P7) | Held |
| A firm bid stays the floor (P2), and only a firm bid makes another `outbid` | Held |
| One winner for one date while values fall (P5) | Held |
| A `stored` bid is served until it is beaten or replaced, and a replaceable bid never gets 200 | Held |
| `replaced` and `stale_sequence` mean that there is a later bid | Held |
| A replaceable bid is never gossiped | Held |
| `x-sequence` orders bids across gateways and their restarts | Held |
| A sender that has not logged in, or another builder, lowers nothing | Held |
| A replayed trace lowers nothing | **Broken** at a gateway, with no `x-sequence`: [N40](bugs/n-replay-at-a-gateway.md) |
| A blocked builder's replaceable bids are cut | Held, with one relay cut off |
| `cancellations=1` with consent, by key file or token, is firm | Held |
| The delivered row has the signed value | Held in Gloas. **Broken** in Fulu when one block's value is lowered: [T11](bugs/t11-recorded-value.md) |

A refused replacement withdrew its builder's stored bid, and left the auction with none. That was so for `simulation_failed`, and for `bad_signature` at a gateway. The builders' manual allows it.

## Under load

Three builders sent replaceable bids of random value through two gateways, and two sent firm bids. Together they sent one every 12, 40 or 90 ms, in Gloas with 6 s slots and three regions 100 ms apart by round trip.
After every third bid all relays were asked for one date. In six slots of seven, a relay was killed, paused or cut off, or a gateway was killed. Each proposer signed a header that had been replaced.

| Commit | Seed | Relays | Bids | Header requests | Refused or unanswered | Pairs for one date | Delivered | Latest date of a replaced bid, after the answer | Breaches |
|---|---|---|---|---|---|---|---|---|---|
| e89a4150 | 1 | 3 | 1,141 | 1,125 | 55 | 695 | 14 of 14 | 50 ms | 0 |
| e89a4150 | 2 | 6 | 1,092 | 2,142 | 40 | 1,745 | 14 of 14 | 0 ms | 0 |
| 9f236d50 | 3 | 3 | 1,153 | 1,137 | 43 | 715 | 14 of 14 | 24 ms | 0 |
| 9f236d50 | 4 | 6 | 1,110 | 2,178 | 40 | 1,775 | 14 of 14 | 0 ms | 0 |

Only the faulty relay refused, and "no bid" came only within 140 ms of an auction's first bid. With its limit of 400 ms set to -400 ms, the checker reported breaches of P2, of P7 and of `stored`, so those checks can fail. The cases without load ran on e89a4150, and those for Gloas rows and blocking on 9f236d50 too.

## Not checked

Large blocks and blobs, thousands of bids a second, packet loss, wrong clocks, reorgs, roster changes, capped bids, consent by listing, and a stream client other than the gateway.
The mock simulator at first refused a block that paid more than its bid. It was changed to take one, so that one block could be bid at two values.
