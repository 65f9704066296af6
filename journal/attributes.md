# Tying bids to payload attributes

## The problem

An auction was a slot and a parent hash. Independent checks showed two ways in which that let an invalid bid win. A reorg between
two beacon blocks that wrap one execution block keeps the parent hash and changes the beacon root. And one region's beacon node can
announce a wrong root. In both cases a bid of 9 on the wrong root was served, and a valid 5 was `outbid`.

## The key

The key gained a digest of the whole opening. The beacon root alone would have left a wrong `prev_randao`, withdrawal or proposer
able to do the same. On disk a key is an array of two items or three, so stored data needs no migration.

## Which attributes to serve

| Rule | Why not |
|---|---|
| The relay's own feed's | The wrong region serves the invalid bid |
| Those with the most regions in the relay's view | A relay is fresh for three regions. If two of them are wrong, it serves their attributes although a quorum announces others |
| **A quorum's; otherwise the only ones announced; otherwise refuse** | Chosen. Any fresh view shares a voter with the quorum, so it knows of the dispute |

Tips at first carried only digests, and the rivals came from the window. A seed showed a relay holding back the right opening because
its clock was not yet corroborated, and so seeing the wrong one as the only one. Tips now carry whole keys.

## When a bid is outbid

A trace does not name its attributes, and 99% of bids are refused unread. With rivals there were three options, judged on paper:

- Screen against the served auction only. A valid bid on a reorg that this relay has yet to see through a quorum would be `outbid`.
- Screen against every rival. One wrong node would then leave an empty auction at every relay, in which no bid is ever beaten. All
  beaten bids would queue for an upload, and end as `unavailable`.
- **Screen against the served auction, the own feed's, and any that is under a second old.** The cost of a wrong node stays in its region.

What remains is that a bid on attributes that the relay has not heard of can be `outbid` unread.

## A reorg back

In `reorg-back`, three regions' feeds lag by 400 ms, and relays refused the true head for that long after their own feeds had returned.
I first let such a relay take bids at once, since P3 speaks of serving. `tollgate check` failed it 14 times: its rule covers bids too.
I kept the rule. The relay now holds bids for up to 500 ms and header requests for 120 ms, and voters push a reorg to each other,
so the refusal ends one link after a quorum's feeds return. Going further means weakening P3.

## Seventeen reorgs

Dropping a dead parent to make room is futile, since gossip brings its bids back, and a reorg back needs them. So the limit of 16
now binds only hearsay that has no bids and no quorum behind it. A relay's own feed may open 128.

## A late header

The cut-off for a header is a quarter of the slot. Applying it to every query would have blinded most of the simulator's P2 checks,
which ask 400 ms after each acknowledgement. So it applies to a query marked as a proposer's, and the checks use both kinds.
