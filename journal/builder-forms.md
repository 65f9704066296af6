# Taking what builders send to helix and ultra sound

## The problem

Tollgate took only reth's V6 in Gloas. helix (d5c465dd) and ultra sound (relay-docs 4c83ff1) have agreed on another submission, and large builders
reach them with dehydrated bodies over TCP. Each such builder would have needed code for Tollgate alone. All of this was read from source. None of it was tried against those relays.

## Where the layout is kept

| Option | Outcome |
|---|---|
| Turn the body into V6 at the door | No. The signature covers the parent root, and every relay verifies it before it signs a bid. A bid read back would not be the one sent |
| Keep the frame as it came, and tell the layouts apart by their offsets | Chosen |

The obvious test, whether byte 236 has V6's first offset, is wrong. In the common layout those bytes start the parent root, which the previous proposer
could grind to 344 in 2^32 hashes, and so void a slot's bids. The common layout is therefore looked for first, by all three of its offsets.
In V6 those bytes are signature, and pass by chance about once in 2^45.

## The bid type is not signed

Whoever has seen a bid can send it again with the other `X-Bid-Type`.

| Option | Outcome |
|---|---|
| Work the type out from the block, and ignore the header | No. Caps are screened on the trace, before any payload is read. And anyone can put a transfer to the wallet in a block |
| Leave it to the simulator | Not enough. A staged bid is stored before its verdict, so a replay would be stored under the honest bid's ID with another seal. reth also counts any income of the payee as the payment |
| Put the wallet in the bid's ID and header, and refuse a block whose last transaction is the other type's payment | Chosen |

The header has the address and not a flag, so the relay that signs can still check it against its own roster.
What is left: a block that pays in some other way, and in which the other payee also gains the whole value, passes as either type. The party that the type names is then paid.

The header's spare high byte of the transaction count says how long this extension is, so old headers read as before. Old releases could not read new ones, hence format 4.

## Dehydrated bids are for the gateway only

A relay answers a beaten bid without reading it. A cache has to read every body, and would be lost when a builder moves to another relay.

helix clears its caches each slot. That alone bounds nothing, and refusing new items when full would lose the newest, which the next bid needs.
Two generations, with items moved up when named, keep what is in use. A waiting bid holds only its keys and new items, so it pins nothing that the cache has dropped.

## Where the sources differ

- A new blob's proofs are `proof` in JSON, not `proofs`.
- Version 2 also keys the withdrawals.
- In JSON, an access list's keys are numbers at helix and strings at ultra sound. Both are taken.
- helix's pull request 768 puts the bid type in bits 6 and 7 of the TCP flags. ultra sound documents none.
- helix's parser of duties wants `filtering` to be `global`, and ultra sound says `none`. The query parameter that only ultra sound has chooses the word.
- rustc-hash changed its last step in 2.1.1. helix pins 2.1.3. Keys are checked against that version's published values, which have no input of 8 to 16 bytes. No real item is that short.

## Figures

`go test ./internal/gateway -run - -bench Forms -benchtime 41x`, on three cores of a busy AMD EPYC machine, over loopback. Times are from a bid's first byte to the answer of a
relay that reads all of it and checks nothing. Each bid replaces a twentieth of the transactions. The small block has 217 kB. The large one has 4.8 MB:
2,000 transactions, a 900 kB access list and 21 blobs. "First" is one sample, with empty caches.

| Form | Small: sent, kB | Median, ms | Large: sent, kB | Median, ms | First, ms |
|---|---|---|---|---|---|
| Relay, V6 | 217 | 0.9 | 4,809 | 8.1 | 17 |
| Relay, common SSZ | 218 | 0.8 | 4,809 | 7.7 | 6 |
| Relay, common JSON | 436 | 2.4 | 9,626 | 23.6 | 33 |
| Relay, zstd | 216 | 2.0 | 4,755 | 10.4 | 15 |
| Gateway, whole | 218 | 1.5 | 4,809 | 9.7 | 25 |
| Gateway, version 1 | 21 | 2.1 | 826 | 18.2 | 35 |
| Gateway, version 1 in JSON | 42 | 3.1 | 1,596 | 24.7 | 81 |
| TCP, whole | 218 | 1.7 | 4,809 | 10.5 | 22 |
| TCP, version 1 | 21 | 2.0 | 826 | 15.3 | 27 |
| TCP, version 2 | 21 | 1.8 | 819 | 13.6 | 24 |

On one machine, dehydrating a large block costs 3 to 8 ms more than sending it whole. Most of what is still sent is the access list, since a new transaction shifts the indices in most accounts.
These transactions and blobs are random, so they say nothing of how well zstd packs real ones.

## Wrong guesses

- zstd was expected to yield a trace from its first bytes, as gzip does. It yields nothing until a block of up to 128 KiB has come, so a beaten zstd body costs a relay up to 220 kB of reading.
- The first gateway read a dehydrated body's trace with the reader for whole ones. That refused every body with a `tx_root`, which is all of Fulu's and ultra sound's.
  The parser's tests had them, but the gateway's used only helix's Gloas form. The first run of `heze-fork` with every form found it: 47 of 616 bids were `malformed`.
