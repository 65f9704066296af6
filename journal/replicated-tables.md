# One replicated table, and the registrations' wrong answers

## Written three times

Registrations compared bucket digests, the ledger swept pages of rows, and repair audits inventories. Registrations and the ledger
each had a loop that waited for a quorum. Three Pebble databases healed in two different ways. Builders' standings were about to need a fourth copy.

| Was | Now | Why |
|---|---|---|
| Registrations' push and digest sync | `records/replicated`, for opaque records and a merge function | Its format on disk is the registrations' own, so they needed no migration |
| The ledger's broadcast and page sweep | The same table, with its query indexes written in the same batch | A wiped relay no longer waits for one sweep a slot. Old rows are taken in once, at start-up |
| Two quorum loops | `quorum.Call` | They differed only in whether to linger for the slowest |
| Two ways to heal | `base/kv` | The store's failed pack now blows the index's fuse, so one probe and one reopening serve both. The other two gained setting files aside, and no longer need a restart |
| Repair | Unchanged | Digests find the differences between copies that should be equal. Voters hold different bids on purpose, so their digests would always differ |

## A change with the same timestamp

It got a 200, and was dropped whenever its bytes sorted below the old one's. The merge rule has to ignore arrival order, so the answer had to change.

| Option | Outcome |
|---|---|
| The last to arrive wins | Registrations are public. Anyone could put back a fee recipient that its owner has left |
| Take it if its bytes win, and otherwise refuse | True, but the owner cannot predict which |
| **Refuse it, and say to sign a later timestamp** | The same for every input |

A check against the relay's own copy is not enough, as the relay may have missed the first. So a write's replies now carry what the quorum holds instead.

## Before genesis

A chain's first day takes registrations that were signed before genesis. After that day, a relay that remembered one as durable
still said 200, while any other checked it again and said 400. The kind of fault is a verdict on held data that depends on the time. A
registration from a relay with a fast clock was its sibling. What a relay holds is now never judged again, and a replaced record leaves the durable set.

## Large and hostile batches

Five relays on loopback, each with `GOMAXPROCS=2`, on a busy 32-core machine. One run of each.

| Request | 3e12890 | Now |
|---|---|---|
| 46 MiB of JSON: one entry with 4.5 million names | 400 after 10.8 s, with a peak of 958 MB | 400 after 0.2 s, with a peak of 208 MB |
| 47 MiB of SSZ | 413 after 0.3 s | 413 after 1 ms, unread |
| 100,000 new registrations | The connection closed with no answer | 503 after 10 s. The farthest relay had all of them a minute later, and sending them again took 0.4 s |

The first guess at the 47 MiB body was a list of `null`s, which was already refused at once. The cost was in the decoder's check for
duplicate names, so an entry's size is now bounded before it is decoded.

Signatures are now checked before the beacon node is asked about a key. That moves the cost of junk onto the relay's own bounded
verifiers, and a batch that is mostly forged stops after 512. Keys that sign properly but are no validator's still cost a look-up, at the
rate at which signatures can be checked, about 1,400 a second on one core.
