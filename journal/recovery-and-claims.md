# Where recovery and claims depart from the first plan

These were decided by reasoning, and then checked by the [simulator](simulator.md). Disks are now trusted when they can be:
see [witnesses](witnesses.md).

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

## No choice between catching up and a cold start

The first plan caught up from a quorum, and failing that set a floor. "Failing that" needs a timeout, and a wrong timeout
either delays every restart or forfeits auctions needlessly. Both now run at once and the floor is the lower of the two:
the first slot that was not yet on sale, as soon as the [roll call](#the-roll-call) is over, and whatever a quorum vouches for, once old
votes have expired. A floor is the relay's own, and does not spread: had floors merged by maximum, one relay restarting
behind a partition would have forfeited the auction for everybody when it healed. The price is that freshness is kept per
range of slots.

## The roll call

Three seeds in a million called a stored bid unknown. In each, a quorum had lost its disks and settled the past among itself,
while a relay that knew better was a few milliseconds further off. Quorums prove things because they overlap, and an overlap in
a voter with no memory proves nothing. So `node/rollcall.go` at `3e12890` follows two rules.

- **To serve, hear everyone in reach.** A voter sets its floor once every voter has replied, or 500 ms after a quorum has. A
  healthy start waits for the farthest region, and one with a dead voter for half a second more.
- **To deny, hear everyone.** `unknown_bid` is final, and `unavailable` costs an honest client nothing. A voter's denial counts
  only if every voter has replied since it started, and its disk has dropped nothing since the slot opened. Every voter
  must deny, as a last copy can be anywhere. The price: while one is dead, blocks that never existed get `unavailable`, after 3 s.

The options for the slot that a wiped voter may have forgotten were weighed by reasoning:

| Option | Verdict |
|---|---|
| Trust the wall clock, with the beacon node's head if it comes in 300 ms | The first version. A missed block or a slow node left the clock alone |
| Wait for the feed's first live event | A late event looks live, and attributes repeat within a slot, so it proves nothing. It also forfeits one more slot at every cold start |
| Forfeit a fixed number of extra slots | Only moves the limit on the clock's error, at 12 s each |
| Never start cold on an empty disk without every voter | A bare quorum with one new disk would stop, no network could be founded with a voter missing, and a rolled-back disk would still pass |
| **Wait for a beacon node's `head_slot + sync_distance`, and call the roll** | Chosen |

### What cannot be removed

Take a run in which a quorum restarts at time T, before slot S goes on sale, and the other voters are dead. That quorum must serve
S, or a cold start would never end. Now take a run in which S is sold, the same voters are cut off, their disks are put back to
how they were at T, and their clocks and beacon nodes show T again. Every input to those voters is the same in both runs, so they serve S
in the second too, without its bids. An empty disk is the case in which T is the network's founding.

Only a witness outside that quorum can tell the runs apart. Each witness that exists is now asked, and any one is enough. The same two runs,
with a roster change in place of the sale, give [the other exception](roster-changes.md#lost-disks).

## A parent can be disputed

"No bid on an abandoned parent is served once a quorum has seen the reorg 400 ms earlier" and "a parent is abandoned when
most regions say so" conflict. A relay that is fresh for three regions may share only one with the quorum that saw the reorg.
Believing any one feed would let a feed on a minority fork stop the network. So there is a third state. When some feed has
seen a reorg, and too few regions are fresh to rule out a quorum, the relay refuses with 503 for that parent and slot.

## Only voters hold payloads

So "ask every relay" for a payload means 35 relays at most, at any size of roster, and a quick "no such bid" can be proved.
How many of them hold each one is in [a payload's path](payload-path.md).
