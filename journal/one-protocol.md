# One protocol, and the change-over

**Problem.** Keeping level 6 beside level 7 gave A14, K22 and L19. This release speaks only level 8, so all relays must leave v0.6.0 or v0.6.1 together.
No header that an old relay served may go undelivered, the old programs cannot be changed, and operators will not be punctual.

## Why there is no quiet moment

A slot's auction opens about 2 s into the slot before, and an old relay serves its header from then on. The block of that earlier slot is due until 4 s, or 6 s in Gloas. So some header may be out at every instant.

| Way to close the old relays' next auction | Why not |
|---|---|
| `close_at` | It cannot be before -8 s, and bids come from about -10 s. It also needs a restart |
| `drain` | A draining relay still serves headers, and a late operator's relay is not draining |
| Block every builder | A relay with a simulator takes unlisted ones |
| A successor roster that old relays cannot run | It takes over only once a quorum of it runs |
| Stop only if no header of the next slot has been served | Anybody can ask for one before Gloas, so one poller holds the upgrade off for ever. The check also races with the stop |
| A proxy before the beacon node, which announces an unknown fork | It would work, since voters then store nothing. But it needs a rolling restart first, and a proxy of the whole Beacon API |

All of these were judged by reading, and none was built.

## What was chosen

Nothing is closed. The new relays deliver what the old ones served.

- Each voter is on one side, so at most one side has a quorum. With every voter up, exactly one has: regions and their voters are odd in number.
- A new voter resumes from the old one's checkpoint, so it votes in the open slot. To the protocol this is a partition and some restarts.
- What remains is the second or two in which the quorum passes over. `tollgate change-over` puts every stop half way through a slot, when no payload is due. That holds in any slot, so a late operator does no harm.
- It waits while a voter runs neither release, since then neither side may have a quorum.

**Wrong guess.** The first commit ignored old checkpoints, so that messages could change freely. New voters would then have sat out the open slot. The checkpoint's types are now pinned, and may only grow.

## A slot that nobody can buy

A tester showed that this was not enough. On three relays of v0.6.1 in Fulu, a header served 9 s early went undelivered in four ways:

| Trigger | The proposer got |
|---|---|
| A restart of 10 s | No connection |
| No shared `/dev/shm` | 503, too many relays restarted |
| Its relay was late, and the quorum changed over | 503 |
| Its relay was early, and the quorum stayed | 503 |

No operator can close an auction, but some never open: a relay takes no bid for a proposer that has not registered. The old relays' duties list the others for two epochs.
So the command now waits for the slot before a gap in the duties. All four cases then pass, and no slot that could be sold is spent. It costs a wait of some slots, and none once the old quorum has ended.
A slot after the last one listed is no gap, since its proposer may only be unknown. The list is read again half a second before each moment.

With no gap in sight it goes ahead as before, but a voter must then see its checkpoint.

**What it does not cover.** With no gap, a restart of over half a slot can still leave an early header undelivered. So can a proposer that sends its block before Gloas only to the smaller side.
Gaps will be rare in Gloas, where nearly every proposer gossips preferences. A proposer could also register between the last look and the stop.

**A stopped relay.** The manual said to start one on the new release. Three of five did so with another `wallet`, adopted it at once beside two running old relays, and took a staked bid that paid it.
The manual and the command now say to start it on the old release first, where the command compares the files. A quorum that skips the command now [waits](bugs/j2-unseen-file.md).

## What running it found

| Run | Result |
|---|---|
| `change-over.toml`: Gloas with stake, 12 s slots, five regions that change over in slots 2, 4 and 6 | From both releases, 6 of 8 slots sold, with P1 and P5 violated by refusals. The new quorum waited 30 s for the late relays' files before it adopted the stake's settings |
| The same seeds, once a relay that shows an earlier release is not awaited, and the command compares the old relays' files | 8 of 8 sold, and no violation, from v0.6.0 and from v0.6.1 at level 7 |
| Ten relays of v0.6.1 at level 6, all in one slot, in Fulu with replaceable bids | 5 of 5 sold, and no violation |
| A header served 9 s early by an old relay, in Fulu and with stake in Gloas | The new quorum delivers it, from v0.6.0 and from v0.6.1 at both levels |
| The same with a build that ignores the checkpoint | Not delivered, in either fork |
| The new release started by mistake beside a running old relay | It opened the live store and marked it as format 5, so the old relay could not restart. See below |

**The lost lock.** A relay syncs a new or copied folder as it starts. That opened and closed the index's `LOCK`, and POSIX then drops the process's lock. So for that whole run a second relay could open the live store, in v0.6.1 too.
The sync now passes over that file. Since v0.6.1 cannot be mended, a start first tries the lock of the registrations, which are opened after the sync.

## Old data

`e2e/released_test.go` starts three real relays on what each release wrote, and compares their answers with those of v0.6.1 on the same files. v0.6.0's own answers were no use as the standard.
It misreads its own backups' builders, and gives the wallet as the proposer's fee recipient in traces that it has yet to index.

Seen and left: if `retention` and `trace_retention` are both removed at the first start after v0.6.0, the traces of the network's first three slots get 410. v0.6.1 does the same.
The recorded data has no blobs, no change of roster and no takings. `internal/records/released` has changes of roster, from older releases.

The store's format became 5 with no change of layout. v0.6.0 reads the level only from `rosters.json`, which may be deleted or not yet written.
