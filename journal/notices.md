# Bans and a slot's terms travel with the proof of freshness

**Problem.** A header depends on the bids, the chain, the bans and the slot's terms. Gossip proved the first two fresh, and each table had a proof of its own.
The bans were read each second, so a relay sold a blocked builder's bid for up to 2 s ([T14](bugs/n-header-after-a-block.md)).
The terms were read only near a slot's start, so an earlier Gloas request waited for a quorum ([R4](bugs/r4-early-gloas-headers.md)).

| Option | Outcome |
|---|---|
| Read a quorum for each header | Not built. It takes up to 180 ms of a request's 200 |
| Read each second, and wait when a read is overdue | Built and released. It left a gap of 1.8 s |
| A reply has a digest of the tables, and a relay whose digest differs is not fresh | Not built. A write that reached only a minority would stop sales until the tables had been compared |
| A reply has the records that its asker lacks | Chosen |

**How it works.** Each relay keeps its notices in order of arrival. A pull has the sum of their hashes, and how far the asker has read that peer's list.
So a list that has not changed costs a few bytes, however long it is. Notices merge by union, and a minority's write spreads like any other.

Three cases needed a rule of their own, and each has a mutant in the simulator.

- A long list comes in pages, and only the last page makes its asker fresh.
- A voter can lose a table and keep its votes. It says so in its tip, and counts for bids but not for notices, until it is refilled or has heard a quorum of others 5 s after its start.
- A place in a peer's list means nothing after that peer restarts.

The tables move to a new roster before its first slot. Until then a write also goes to a quorum of the roster that still sells (`Cover` in `relay/notices.go`). The simulator assumes that step, and does not run it.

**Cost.** A notice about a builder stays in memory after a later one has replaced it. A relay with an empty disk needs one round trip for the first 250 notices, and one for [each 8,000 more](bugs/n20-burst-of-notices.md), before it is fresh.
