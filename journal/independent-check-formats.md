# An independent check of the new forms

A model that wrote none of Tollgate ran this on 2027-01-08, on commits from 91558c65 to 59138ce9. It wrote its own clients from ultra sound's documents (4c83ff1), helix's types (d5c465dd)
and the consensus specs, and ran them before it read Tollgate's code. Delegated auth and the stream's framing came from notes on helix and Commit-Boost.
`headerDelay`, the top bid's layout and TCP's flag bit 6 came from Tollgate's user docs, so no outside source confirms those here. Its FxHash matches two of rustc-hash's test vectors. The Rust crate was not run.

Relays and gateways were real processes. Beacon nodes and simulators were independent mocks. The clients are not in this repository.

## Promises and results

A slot is complete when the signed bid and the envelope match the client's own bytes, their signatures hold, the envelope comes within 1 s, and every relay has the delivered row.

| Promise | Result |
|---|---|
| The common submission and V6 work, in SSZ and JSON, with zstd and both bid types | Slots complete |
| Dehydrated v1 works over HTTP, and whole bodies, v1 and v2 over TCP, with or without `tx_root` | Slots complete |
| Delegated auth, the stream, `headerDelay` and gossiped bids work | Slots complete |
| Relays cross into Heze with no restart | Slots complete, also with 1,024 entries in each new list. Five lists, 1,025 entries and an old simulator are refused |
| Duties' preferences, bid caps and v2 of top bids are true | Held |
| Bad frames, missed keys and oversize bodies get clear errors, in bounded memory | Held for 800 damaged frames, zstd bombs and 5 GiB by reference. The gateway peaked at 113 MB |
| Each key has its own cache | No key can name another's items. See the first find for writes |
| Only the proposer or its delegate gets a bid, and has at most 16 streams | Twelve kinds of bad auth were refused. 16 of 24 streams opened |
| A stream ends with 1008 after a reorg or a ban, and that bid is not gossiped | Held |
| A win that is seen only on the chain is delivered | Held, also when all relays were paused or killed as the block came |
| P1, P2, P4, P5 and gossip's limit hold under load and faults | Held in 56 slots, with 5,592 acknowledged bids, 28 kills and 14 cuts. The slowest envelope took 291 ms |
| W1, W2, W4, W5, W6, W11, T7, T14 and C6 are fixed | No wrong answer. W1, W2, W6 and T7 were tried with kills |
| W7 is fixed | The proposer is not blamed. See the finds |

The load was four builders with blocks of 300 transactions, on three or six relays. Under load P1 was checked by every relay's list of bids, and not by reading bodies back. Dehydrated bids were not tried before Gloas.

## Finds

None loses data. This check fixed none.

- A gateway caches a dehydrated bid's items before any signature is checked. A forged bid in a builder's name replaced one of its transactions, and its next true bid was refused for its block hash, and not with `unknown_key`. Sending in full mended it.
  This takes access to the gateway. Checking the signature would not be enough, since a signed trace can be sent again with other items.
- C6's fix can cost a slot. One node of three announced a wrong `prev_randao`, 3.5 s before the others announced the true one. A bid on it got 200, and then every relay refused the proposer. With a lead of 0.4 s the bid got 503 and the true one was served.
- If disks are slow for a whole auction, the slot's headline says that bids were not confirmed in time. The disks are named only under its problems. A block that the proposer built itself is called "a bid from elsewhere".
- A relay that was cut off took 203 to 231 ms to refuse a request that had not asked to wait. Its cores were shared and busy.
- With one relay cut off, `builders block` took 2.5 s. A stream that ended 1.9 s into that still gave the builder's bid.
- A block that is sent in both layouts gets 200 for each, and only one is read back.
- If a trace names the wallet as its fee recipient, so does its delivered row.
- A block that pays the wallet, sent as `trusted` over the proposer's cap, gets `payment_not_counted` and is told to pay the wallet. The message does not name `X-Bid-Type`.

## The tester's own mistakes

- ultra sound calls a v2 body "a container of the submission". The first client wrapped it, and was refused. helix's decoder wraps it only when adjustments or merging data follow, and Tollgate agrees with helix.
- It expected TCP to stay open after an oversize frame, and a refused registration to carry a bid's sequence number.
- It gave "parent block not found" the code -32602, which a relay takes as a verdict. reth's source gives it -32603, and that gets 503.
- Its first test of a ban ended the stream before the command had returned.
