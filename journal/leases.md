# Leases: no leaf signs two messages

From Izar on the builder signs with a key of one-time leaves, and two messages at one leaf let anyone bid away the stake. Every voter must be able to sign without waiting for another region.
[The first design](izar.md) rules out a counter on disk. This page is what was built, and why it differs. The options below were weighed on paper, and only the last was built.

## What was wrong with the first design

It leased ranges of 4,096 leaves by a quorum's durable vote, and tied ranges to days.

- If every voter was restored from the same day's backup and nobody declared it, ranges were leased again. So safety rested on an operator's word.
- A cloned voter could be all that two quorums share. With three voters, one clone was enough.
- Each start burnt two ranges, so 480 a day could not seat 1,000 relays.
- A range outlived the slot for which it was taken, so a resumed snapshot of memory held leaves that were still good.

| Option | Why not |
|---|---|
| A quorum grants each leaf for one message | It adds up to 180 ms to a bid whose worth is its freshness |
| One fixed leaf for each slot's envelope, since a slot has one claim | Two branches can give a slot two proposers, and a clone can give it two claims |
| Each voter owns some of each slot's leaves, with no messages | A relay and its clone own the same |
| A subtree for each epoch, leased in memory | After a restart of most voters nothing is sold for up to 6.4 minutes |
| Voters sync their grants, and trust a folder that looks untouched | A snapshot of the disk looks untouched |
| **512 leaves for each slot, leased in memory** | Chosen. It costs the key's life, which is then fixed at 2^23 slots, or 3.2 years |

## The rules

`core/leases` has them, and nothing is written to disk. So a wipe, a restore and a restart are one fault.

1. **A leaf belongs to a slot,** and signs only its bids and envelopes. Its place in the key is the slot times 512, modulo the key's size. Counting from the fork would give two answers while a fork is being moved.
2. **A voter holds each leaf for the first request that names it.** A request has a random name of 128 bits, and its answers count for 800 ms. A name for each process would be shared by a copy of its memory.
3. **A voter leases a slot only once both its network time and its beacon node have that on sale,** and only under the roster that it knows to serve the slot.
4. **A voter is sure only of slots above its floor.** It learns that from a quorum, after it starts and again for each roster. Each names the furthest slot that its clock, its node or its memory has on sale.
5. **A request wins a leaf if a quorum holds it, and most voters in each of two regions are sure.** The leaf's number fixes those regions. Every pair has its share, so any quorum can lease over a quarter of the leaves.

## Why it holds

Take two leases of one leaf under one roster. In each of its two regions they share a voter, which was sure both times. One process answers once, so that voter either has a clone or restarted in between.
If it restarted, it then learned a floor below the slot. But a quorum had the slot on sale by both clock and node, within 800 ms of the first request, and the floor allows for those 800 ms.
So some voter's clock and node must both have gone back, and it must have restarted too. Each quorum can spare such voters, unless they are themselves a quorum, or time goes back for all.

Take two rosters. The old one's quorum has a voter that accepted the successor, and it leased the slot before it did so. The new one's floors were learned later, so the same argument applies.
A takeover has three slots' notice, so this costs no slot.

## What it assumes

No rule can tell a perfect replay from the first time, or one network from its copy. A leaf can sign twice only if one of these happens:

- Voters in two regions each run twice at once, and the copies answer different requests. Any number of clones in one region are harmless.
- The voters restart, and both network time and a quorum's beacon nodes go back to a slot that was already on sale.
- Two rosters serve one slot, as when a network is founded again while the old one runs. A clone can cause that too, if a partition lasts until the other side has moved seats.
- The memory of a running relay is copied or rolled back. Its leaves are then good for at most two slots.

A node's announcements first counted as its word too, in case it gave no distance from its head after a missed block. A tester (a model) saw by reading that a restart forgets them, so wrong clocks alone could then lease a slot again.
Only what a node says when it is asked counts now. The simulator had one reading of each node, and so could not show this.

## What it costs

A voter keeps a leaf for the envelope and its share of 16 bids in hand for the slot on sale, and asks for more as it spends them. That is two rounds of calls to every voter in each slot: one to see who is sure, and one for the leaves.
Asking at once was the first plan, but voters whose nodes are late would then waste the pool. A follower leases only when it must sign, and from half of the pool.

If most voters restart at once in all regions but one, nobody can lease the slot in progress or the next. Relays that did not restart still have their leaves.

## A crash of every relay

With leases alone, a block that took a bid just before such a crash got no envelope, where BLS would have signed one. That loses the bid's stake, and is a weaker P4.

| Option | Why not |
|---|---|
| The checkpoint carries a voter's grants | Every grant is then a write, and the floor gains an exception |
| Leaves that go on sale by the second | Only a clock could guard them |
| A fixed leaf for a block that has over 80% of the votes | The envelope waits for the votes, and the stake rests on a node's count of them |
| **Each voter moves one leased leaf to shared memory** | Chosen |

To the leases that leaf is spent. It is an empty file, which one rename binds to an envelope before anything is signed. So clones on one machine cannot give it two, and a run that died after signing is followed by one that signs the same.
No backup has it. A reboot loses it, but a voter that has rebooted casts no vote in that slot either.

In `izar-blackout`, with five relays on two cores, the envelope came 805 ms after the block, and 153 ms with BLS. It first took over 2 s, since the library built the subtree twice in each relay.

## A pool that ran dry

The first version had 256 leaves a slot, guarded by neighbours in a ring of regions. A sweep's seed 4056 found a follower with no leaf. Three live regions of five may hold only one pair of neighbours, and so 51 leaves for up to 21 voters, who also collide.
A new test with seven voters a region failed at once. Giving every pair of regions a share, and each slot 512 leaves, leaves at least 142. It halves the key's life.

## The evidence

`TestNoLeafSignsTwice` runs the rules alone, with signers that spend every leaf that they can get. It restarts any set of relays, clones those of one region, cuts and delays links, and changes rosters late.
Either every clock may be wrong, or every node, or both in a minority of regions. `TestLeasesFollowRealRosterChanges` runs them beside the whole protocol.

In one sweep, 5,000 seeds of the first spent 9.6 million leaves and 1,000 of the second 3.8 million, none of them twice. All 25 mutants are caught.

The first version struck with every kind of fault in each seed. It passed, but spent only 545 leaves a seed, and five of 20 mutants lived.
Two of those were real gaps: no signer asked for a slot that only its node had on sale, and the first round of calls hid the need for a quorum. Signers now do both.
