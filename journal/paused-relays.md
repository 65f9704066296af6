# A relay that wakes with a reorg in its socket

**Problem.** The [audit](audit.md) froze every relay for 300 ms across a reorg. Each woke with the reorg and a header request
waiting in different sockets, and sometimes took the request first: 8 headers on a parent that its feed had dropped 120 ms before.
Freshness does not help, because it lasts 400 ms. The first response was to document it, which left a wrong answer in place.

| Option | Cost when healthy | Verdict |
|---|---|---|
| Notice a late timer, then ask the beacon node for its head | None | It needs a threshold. The timer fires every 30 to 70 ms, so shorter pauses go unseen, and a busy relay looks paused. It would then wait on a beacon node at the start of a slot, and must refuse or guess if that is slow. Not built |
| Notice a late timer, then wait a few milliseconds | None | The same threshold, and no wait is sure to be enough. Not built |
| **Ask the kernel how many bytes have arrived, and wait until the reader has acted on them** | One system call for each node: 0.67 µs (`BenchmarkCatchUp`, on a busy shared EPYC) | Chosen. It has no threshold, covers a relay short of CPU too, and never refuses |

The reader shows its progress for free: it reads again only after it has reported every whole event that it has. That holds through TLS
and chunked encoding, but not HTTP/2, which reads ahead on a goroutine of its own. So event streams use HTTP/1.1.

The same fault had three siblings. A bid could be told `abandoned_parent` after a reorg back. A reply to a peer's pull vouches for this
relay's view of the chain, and so does a tick that releases a held pull. All three now catch up first.

On the audit's seed, run side by side, wrong headers went from 6 to 0 in about 440. The end-to-end test got 14 wrong headers in 160
without the check, and none with it. `tollgate check` had passed the bad run, since it took a frozen relay to be deaf. It now fails it.

**Left open.** If the whole machine is paused, its kernel has not received the event, which is a slow link to the beacon node, and the
400 ms rule covers that. A pause that begins in the instant between the check and a tick's reading of the clock can still release one held
pull with the old tip. The asker's own feed, and the other voters' replies, would have to lack the reorg too.

## Deriving attributes that no relay heard

If every relay is down when a parent is announced, its auction takes no bids. A relay could work out most of the attributes:

| Attribute | Source in the Beacon API |
|---|---|
| Parent root, hash and number | The head's header and block |
| Timestamp, proposer | The spec, and the duties |
| `prev_randao` | `/eth/v1/beacon/states/{id}/randao` |
| Withdrawals | None. `expected_withdrawals` was deprecated in version 3.1.0 and removed in 4.0.0 (beacon-APIs pull request 549) |

Lighthouse's issue 9158 adds that the old request is wrong from Gloas on, where withdrawals depend on whether the parent's payload came.
Computing them means fetching the whole state and running the epoch transition, which is a consensus client. Taking them from a bid
lets one builder open an auction of invalid blocks, and the proposer who signs one misses its slot. With no auction it builds its own block,
and loses only the bid. So this was not built, and relays [have a node build a block](bugs/c15-lost-preferences.md) instead. A parent announced before the outage is in the checkpoint, and loses nothing.

## Most clocks ahead

With two of three clocks an hour ahead, bids got `past_slot` before their slot began, and timely blocks got `too_late`. Both are final:
rbuilder stops at every relay on the first. The chain cannot tell the time within a slot, so it cannot make a late block timely. It can
show that nobody has moved on. So `past_slot` now needs an announcement of a later slot, and clocks that are a slot ahead of every
announcement give `unavailable`. On the audit's seed, false `past_slot` went from 7 to 0.

A first version doubted the clocks whenever they were past the newest announcement. The simulator showed that a stalled feed does
that to a request that is merely late, so the doubt starts only when the slot asked about has ended too.

## Through a follower

A voter whose only way out of its region is a follower could deliver, by retries, but never became fresh. It now pulls through a
follower while it is out of touch, and both ends keep that follower as the last kind of detour. The first version stopped looking once it
was in touch with most regions. The rest still chose it as a holder, and their bids took a retry. It now looks for all of them.
