# What a relay can know about a signed block

An independent check found three wrong answers in delivery: a payload revealed for a block that was never broadcast, `block_rejected`
for a block that was, and a record of 1000 wei for a header signed at 3000. Each came from taking a hint for proof.

## Proof that a block is public

The Beacon API says that 202 means broadcast. Grandine gives it to a block with an unknown parent, unread, and the seal did not cover
`parent_root`. So a proposer could change one byte and keep the payload. The relay now compares the block with every attribute of its
bid's auction before it claims the slot. That closes this input. The options for the rest of its kind were:

| Proof | Why not, or why |
|---|---|
| Only 200 | Safe, but builders send one block to several relay networks. When another publishes first, every node says "duplicate", and the delivery would never be answered or recorded |
| The node holds the block (the old rule) | Grandine imports an equivocating block and then withholds it |
| The block is the slot's only leaf in `/eth/v2/debug/beacon/heads` | My first choice, since it needs no error wording. Grandine's source shows that a rival blob sidecar alone makes an equivocation, and that leaves no leaf |
| **200; or held, executed and canonical, except at Grandine or after the node has called it an equivocation** | Chosen. It goes by a client's name and words, which is a debt: an unknown client with Grandine's habit, shared by two relays, could still fool the second |

Prysm calls the same block an equivocation when it comes twice, so its phrase is told apart. All wording was read from source, and none observed.

## Never rejected once published

Matching "already" and "duplicate" was the only defence against a node that refuses a block while importing it, and it failed on any other words.
Now "published" is a fact that merges into the slot's claim. It goes straight to the voters and on by gossip, and it outranks every verdict.
That leaves the time between a node's broadcast and its 200. An exact answer would have voters list every relay that has claimed, and wait for each.
It costs a payload to each of them, and a dead one blocks the answer. A proposer has no use for a quick rejection, so the relay instead
tries for a second before it gives one. Asking for longer broke the test that bounds publications, at 182 for a limit of 180. Fewer rounds did not help,
because the excess was concurrent requests that each started an attempt. They now share one.

## Which value was signed

The signed block has no value in it, and a payment check does not help, since a block may pay more than it bids.

| Record | Wrong when | Cost |
|---|---|---|
| Whichever bid came last (the old rule) | Usually | |
| The highest stored | A builder raises the same block between the header and the signed block | None |
| The highest served, pushed to voters on each getHeader | A message is lost | Up to 35 messages for each new header at each polled relay, in the burst, for a rare case |
| Refuse a second value for a block | Two regions take them at once. Preventing that needs consensus on the bid's path | |
| **The highest served, asked for after publishing** | A relay is silent or restarted, and the builder raised the block after the header. Or somebody else was served the higher one | One `Locate` to each voter. Followers are asked only if the block was bid twice and its best bid is not known to have been served |

The chosen rule errs only upward while a quorum answers, so two records of one block merge by keeping the lower.

## Signed block to published block

Tokyo's nearest quorum is 150 ms away and back. If the bid entered in Europe, so is its nearest payload, and then 1.5 MB still has to cross.
The relay now also forwards the signed block to that holder, which claims and publishes by itself: 75 ms to us-east, and 70 for its quorum.

Ten relays on one busy machine, with Kestrel's links at 500 Mbit/s, 9 blobs and 250 KB of transactions, bid at eu-west 100 ms before the slot.
Time in ms from sending the v2 request to a beacon node's having the block, as median and range:

| Sent to | Blocks | Fetch, then publish | And forward to the holder | Links alone |
|---|---|---|---|---|
| tokyo | 16 | 182 (180 to 197) | 152 (150 to 156) | 145 |
| us-east, a holder | 8 | 75 (74 to 78) | 77 (76 to 116) | 70 |

Voters could send their votes straight to the holder, which would take 82 ms. I did not build it: a vote expires by its asker's clock, the holder
cannot read that clock, and one block a slot rests on the expiry.

## Left open

A beacon node that names a wrong proposer opens an auction of its own. That validator can unlock only that auction's bids, but by doing so it claims the slot.
