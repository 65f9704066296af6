# Reaching proposers in Gloas

## The problem

Reading the clients' source of January 2027 showed three kinds of proposer that Tollgate served badly or not at all.

- Commit-Boost 0.12.1-rc1 sends only delegated auth. Tollgate refused it as auth with parameters.
- A request that allowed 500 ms was answered in 5, while helix streams until the deadline and ultra sound holds its answer. `headerDelay` did nothing in Gloas.
- A proposer that lists no builder, which is every client's default, sees only gossiped bids. Tollgate gossiped none.

No real client could be run. The formats come from builder-specs 441cb56, consensus-specs 96c24f0bf, helix d5c465dd, Commit-Boost 6db38a3d, Lighthouse 9 and Prysm 7.5.
The options below that have no figures were weighed on paper, and not built.

## Auth

The first guess was to hold the version header against the slot's fork, as for a block. Prysm sends `gloas` with preferences for any slot, and Commit-Boost with every request.
Both would have been refused in Heze. Auth now needs only a fork that is known.

Prysm drops the query of a builder's URL, so it cannot send `headerDelay` there. Older clients sign the whole URL, so they would have been refused for sending it. One rule serves both: `headerDelay` is the only parameter allowed in the auth, and counts there too.

## The stream

| Option | Why not |
|---|---|
| Feed it from the top-bid feed | That skips the checks of the cap, the stake, bans and delivery. Each would be written twice |
| Stream until the deadline, as helix does | Each relay's last message would depend on its distance, so relays would name different winners |
| Stream only in the last 300 ms, as helix does | Lighthouse does not fall back to HTTP after an empty stream, so a late fault would leave it nothing |
| Date every look | This was the first version. A dated answer may wait for agreement, which only the last message needs |
| Hold every plain request until its deadline | The brief promises an answer in 200 ms |

A stream is therefore a run of ordinary requests, of which the last has a date 100 ms before the deadline. That covers one way of the longest link, 90 ms.
A relay that must also wait to be sure of the winner can be too late for a far proposer, who then holds the message before.

## Gossip

Gossip allows a builder one bid for each whole ETH, per slot and parent, and 40 relays are one builder.

| Option | Why not |
|---|---|
| Every relay posts the winners of fixed moments, and equal bids count once | It survives any death, but keeps the limit only while relays agree. They need not when clocks are wrong |
| Agree on each bid through a quorum | It adds a round trip of up to 180 ms, and a durable record, to a bid whose worth is its freshness |
| One relay a slot posts them all | Its death costs every bid of the slot |
| Note used turns on disk | A restored or empty disk forgets them |

Each bid is a turn with one owner, and a relay takes none for a slot and a half after it starts. The cost is that a dead owner's turn is lost. With a limit of 1 that is the slot's only bid.

The first guess was that the limit follows the free stake. The spec counts the 1 ETH reserve too, so a balance of 1.5 ETH has one bid and not none. The simulator keeps that mistake as a mutant, with four others:

| Rule removed | First seed | Bids, and the limit |
|---|---|---|
| One owner for a turn | 1 | At least 13, of 3 |
| A turn is taken once | 1 | At least 13, of 3 |
| No turn after a start | 1 | 5 of 4 |
| Debts lower the limit | 1 | 5 of 4 |
| The reserve counts | 21 | None was gossiped |

A winner that pays its proposer itself cannot be gossiped, and the register keeps no runner-up. Such a winner exists only if the proposer sent a cap, and so lists the network anyway.

## Seen on running relays

Five relays on three cores, `gloas-stake` with no events and all five forms, 11 slots: 88 bids were posted for gossip under limits of 10 or 11, and 202 were streamed. All 33 dated rounds had one winner,
including the 11 that mixed plain, delayed and streamed requests. The two blocks that took a gossiped bid had their envelopes in 184 and 134 ms.

Turning the stake on in `heze-fork` first cost it 31 bids in slot 7, whose late payload was the network's own, so that the stake could not be bid without it. That slot's proposer now trusts builders.

`faults` in Gloas with a stake of 3 ETH, 15 relays on three cores, seed 64844192: all 1,386 streamed or gossiped bids were sound, the limit held on all 43 parents, and all 40 blocks got their envelopes. The run showed three things.

- It broke the rule that a restarted relay answers in 3 s. After every relay has been down, the open auction is refused until a node announces its parent again, as P3 says for Gloas.
  694644c refuses it too. A stream asks 900 ms earlier than any probe did, and so was the first request to be owed an answer. That is still open.
- A stream was refused as soon as its first look was `unavailable`, though it had asked to wait. Commit-Boost would have asked once over HTTP, and lost the relay for the slot. The handshake now waits.
- The audit put the 99th percentile at 305 ms, and at 531 ms in `reorgs`. The load had timed a stream that a reorg ended from its handshake, so that the wait which it asked for counted as latency.
