# Where recovery and claims depart from the first plan

These were decided by reasoning, and then checked by the [simulator](simulator.md).

## Claims are not synced

The first plan had each voter sync the first signed block that it sees. But every start is a recovery that never trusts the
disk: a voter either learns the claims from a quorum without itself, or never votes in that slot again. So nothing would
ever read the synced claim. Dropping the sync takes the disks out of P4: a region of slow disks no longer delays delivery.

What a voter does sync, once a slot and 8 s before it matters, is the newest slot number. It votes only up to that number.
That is the one fact that a cold start needs from the disk when every clock is wrong.

## Claims are a set

A recovering voter may hear of two blocks for one slot, and cannot tell which, if either, it voted for. So a claim is a
grow-only set, and a voter votes for a block only while the set holds that block alone. My first version added every
requested block to the set. Then a second proposer, on another fork, would have stopped the first one's retries. A request
now adds a block only to an empty set.

## No timeout for a cold start

The first plan caught up from a quorum, and failing that set a floor. "Failing that" needs a timeout, and a wrong timeout
either delays every restart or forfeits auctions needlessly. Both now run at once and the floor is the lower of the two:
the first slot that was not yet on sale, as soon as a quorum has replied at all, and whatever a quorum vouches for, once old
votes have expired. A floor is the relay's own, and does not spread: had floors merged by maximum, one relay restarting
behind a partition would have forfeited the auction for everybody when it healed. The price is that freshness is kept per
range of slots.

## A parent can be disputed

"No bid on an abandoned parent is served once a quorum has seen the reorg 400 ms earlier" and "a parent is abandoned when
most regions say so" conflict. A relay that is fresh for three regions may share only one with the quorum that saw the reorg.
Believing any one feed would let a feed on a minority fork stop the network. So there is a third state. When some feed has
seen a reorg, and too few regions are fresh to rule out a quorum, the relay refuses with 503 for that parent and slot.

## Only voters hold payloads

So "ask every relay" for a payload means 35 relays at most, at any size of roster, and a quick "no such bid" can be proved.
How many of them hold each one is in [a payload's path](payload-path.md).
