# Age: audits, refills and a year of history

## The problem

With 300,000 stored bids, the audit after a restart took 435 s, and a dead voter's seat waited for it. In proportion that is 13 hours after a month.
A refill ran at 200 bids a second, whatever the link. A voter stores 91 TB a year, and `retention` deleted traces with payloads and then answered `200 []`.

## The audit

| Option | Verdict |
|---|---|
| Compare digests of ranges between voters | Voters hold different bids on purpose, so they always differ |
| Make a quorum hold all of each closed slot, so that digests agree | By arithmetic, 40% more disk with five regions |
| Save the auditor's list of due slots, and resume | Its safety rests on the disk's memory of what was pending. It notices no loss at another voter |
| **Remember which digests were found safe** | Chosen |

Only the last was built. A proof is a hash of a range, the roster's voters and every relay's digest. It states a fact that no later event makes false, so it needs no
sync, no invalidation and no rule for restored disks, and one voter's proof serves all. The simulator lets proofs outlast wipes, to show that.
What can go stale is a disk's own seal. Each change to a range writes a random stamp in the same batch, and a seal counts only with the stamp that it was made under, so no bid waits for a lock.

Three voters and three followers ran on three shared cores. Of 3,000,000 bids in 6,000 slots, one voter held all and the others half each. Payloads were 600 bytes, and headers were cut to 64 to fit the disk, which left the ledgers empty. Each figure is from one run.

| | Empty disks | 3,000,000 bids |
|---|---|---|
| The first audit, with no seals or proofs | 0.7 s | 86.6 s |
| From a voter's kill until its restart is audited, for each voter | 0.4, 0.5, 0.6 s | 0.7, 0.8, 1.8 s |
| A dead voter's seat moves, though another voter restarts as it dies | 62.2 s | 62.2 s |

    go run ./experiments/age -dir DIR -regions 3 -header 64 seed
    go run ./experiments/age -dir DIR -regions 3 -relay ./tollgate restart

A second run, beside other work that filled the cores, gave 193 s for the first audit, 1.4 to 2.0 s for a restart, and 62.2 s for the seat against 62.1 s on empty disks. The history takes 15 GB.
A third, once changes were approved by command, gave 104 s, 1.0 s for each restart (0.5 to 0.8 s on empty disks), and 62.1 s for the seat either way.

That history was all in finished ranges. A busy relay also lists the range in progress, of up to 32 slots. Fast audits alone did not free the seat: a voter that restarts while
another is dead finds most bids short, and was silent on moves until it had copied them. So the disk keeps a mark of having caught up under the roster.

An audit still reads one byte of each pack, which is 216,000 reads for a month. A listing of the folder would be cheaper, but would miss packs that are cut short or unreadable.

## The refill

| Option | Verdict |
|---|---|
| One order and one transfer for each bid, with a higher limit | Two messages and a share of a sync for each bid, in the auction's own queue of writes. Old slots also closed the live slot's pack |
| Copy whole packs | A pack has the holder's bids, and not the missing ones. The bids of one slot come from two to four holders, so a refilled disk would grow by as much |
| **A parcel of the missing bids of one slot, pulled by its receiver** | Chosen |

The receiver pulls, because only it can keep several holders within its link, and merge the orders that all voters give after a change of roster.
Orders that were sent together arrived in any order, and the first to arrive began first. A test of "newest first" caught that now and then, and the fetcher now waits 5 ms and sorts.

Three voters played the `gloas` scenario with 12 s slots, on three shared cores, while one of them was refilled. Rates are into that voter, over each 12 s. The other two fetch a share of its bids as well.

| History | `bulk_mbit` | Parcels at once, at least | Mbit/s | Bid to everywhere, p50 / p99 in ms |
|---|---|---|---|---|
| Intact, two runs | 150 | | 0 | 85 / 126 and 86 / 125 |
| 750 KB bids, a tenth new, two runs | 150 | 2 | 69 to 83 | 96 / 187 and 90 / 170 |
| The same, two runs | 150 | 4, as now | 55 to 111 | 107 / 323 and 89 / 129 |
| The same, on a busy machine, where intact gave 92 / 115 | 150 | 4 | 69 to 83 | 95 / 152 |
| The same, with the cores nearly full | 500 | 2 | 181 | 106 / 362 |
| 3,000,000 bids of 850 bytes | 100 | 2 | 18, or 5,000 bids a second in all | 117 / 538 |

    go run ./experiments/age -dir DIR -regions 3 -slots 120 -pieces 1500 seed
    go run ./experiments/age -dir DIR -regions 3 -relay ./tollgate -set "slots=4 relay.bulk_mbit=150" refill    # or intact

Each run has under 100 bids, so its p99 is its slowest. Tiny bids stay far below the link. The likely cause is that a page is listed twice with nothing in flight, and overlapping pages has not been tried.

Those runs left their first slot unsold. Mainnet has a past, so new voters rightly sit out the slot that is on sale as they start. The experiment now begins a slot later, and sold all 36 slots of the runs below.

### On a quiet machine

These have [paced holders](bugs/reads-behind-repair.md). Each cell has three runs of three slots, with about 145 bids each. The two networks ran side by side on 32 cores and one disk, with `relay.cores=2 traffic.steady_ms=8000`.

| | Three voters, `bulk_mbit=150` | Five, with `bulk_mbit` and `interface_mbit` at 300 |
|---|---|---|
| Mbit/s into the wiped voter | 97, 97, 97 | 102, 97, 97 |
| Into all voters | 198, 198, 202 | 331, 322, 317 |
| Everywhere p50 in ms, intact | 91, 88, 83 | 144, 147, 144 |
| With the refill | 97, 104, 92 | 153, 154, 153 |
| p99, intact | 116, 115, 117 | 168, 170, 169 |
| With the refill | 117, 130, 118 | **238, 227, 261** |
| p99 in the burst, intact | 116, 115, 112 | 165, 167, 163 |
| With the refill | 114, 115, 111 | 165, 168, 173 |

Copies are restored faster than one link could carry them, since other voters take a share. The burst paid little or nothing, but between bursts the five voters missed the goal of 10 ms.

### Why five voters were slow

| Suspect | What was seen |
|---|---|
| The disk | On the quiet machine every live write took under 20 ms |
| Locks | A trace of 20 s had 0.1 s of waits for mutexes at a holder, and 0.3 s at the wiped voter |
| The collector | It ran once a second, and on crowded cores an assist took up to 54 ms. But ten times the headroom changed nothing, nor did a collection after each parcel |
| **The wiped voter's link** | Its queue was full, at 50 ms, and dropped 3,400 to 20,000 packets a run, live ones among them |

The voter paced its asks, and not what arrived. Asks gather at a holder that is serving a newer slot to another voter. Both holders then reach the same slot together, and each sends at 80% of a link.

| Option | Verdict |
|---|---|
| A window of one round trip | By arithmetic, two holders that resume together still queue 25 ms |
| Tell each holder its rate | It needs a new level of the wire |
| Finish one holder's orders before the next's | Voters that choose the same holder leave the other idle |
| **One holder at a time has the floor, while the others wrap their parcels** | Chosen. A slow holder makes a fast one wait, and one with a faster link than the voter's can still outrun it |

The share of the link also fell to 70%, since parity and headers come on top. Each column is one run of five voters at 300 Mbit/s, with the variants side by side on 32 cores. Each has about 140 bids, so p99 is the second slowest.

| p99 in ms | 1 | 2, busy host | 3, busy host | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Intact | 167 | 262 | 224 | 175 | 170 | 171 |
| Refill, as before | 282 | 267 | 264 | | | |
| With the floor | 211 | 270 | 264 | | | |
| And 70% | 202 | 267 | 227 | | | |
| And one parcel wrapped or stored at a time | 207 | 250 | 243 | 199 | 173 | 185 |
| That, with a collection after each parcel | | | | 194 | 177 | 186 |
| That, with `GOGC=1000` instead | | | | 207 | 184 | 176 |

The third cause was CPU. Two parcels took both of a relay's cores for up to 200 ms. With three voters on three crowded cores, p99 was 238 and 303, against 163 with one parcel at a time and 116 to 125 intact.
So parcels now get half of the cores. These runs of five voters on the quiet machine have all three changes:

| | p99 in ms | Slowest | p99 in the burst | Mbit/s into all voters | Into the wiped one |
|---|---|---|---|---|---|
| Intact | 171, 169, 170 | 175, 172, 173 | 169, 165, 163 | | |
| **Refill, as now** | 177, **195**, 177 | 191, 200, 203 | 167, 166, 163 | 331, 312, 326 | 102, 92, 102 |
| At 62% of the link | 182, 187, 178 | 188, 190, 179 | 168, 165, 163 | 298, 284, 284 | 97, 83, 88 |
| With a rest after each millisecond of work | 182, 177, 174 | 182, 179, 184 | 170, 168, 162 | 317, 322, 312 | 102, 106, 97 |

    go run ./experiments/age -dir DIR -slots 70 -pieces 1500 seed
    go run ./experiments/age -dir DIR -relay ./tollgate -set "slots=3 relay.bulk_mbit=300 network.interface_mbit=300 relay.cores=2 traffic.steady_ms=8000" refill

The median pays 2 ms at most. **The goal of 10 ms at p99 is met in two runs of three**, and was in one of the three before them, which differed little. The two slowest bids of the run that missed were whole JSON bodies.
The rests (`experiments/age/rests.patch`) look better, but three runs do not settle it. They are left out since they slow each core's parcels, which has not been measured on a faster link.
Three voters at 150 Mbit/s now restore 160 in all, and 80 into the wiped one, in one run on busy cores.

## The archive

The archive is each voter's cold tier, behind its disk. The search for a bid and its rules are unchanged, and work whether or not operators share a bucket.
The cost is that a bid is archived once for each holder. One uploader for each slot would store a third as much or less, but would have to gather the slot first, and every voter's deletion would rest on its word.
A volume is the pack as it is, with entries and rows at its end, so that it takes one atomic request to write and four ranged ones or so to read.
minio-go was taken because it signs for any S3 server with a static key, and looks for no other credentials unless it is told to.

When the archive fails and the disk fills, the voter stops storing and deletes nothing. A full voter costs its share of the quorum, while a deleted bid cannot be had again.

## Traces

Keeping rows for longer is one line. But nothing repairs a row once its bid is gone, so after two wipes a slot's list would have been short, with status 200.
Each voter therefore keeps the slots that it can vouch for, and a query that too few vouch for gets 410 or 503. Copying old rows to a wiped voter would let those slots be listed again. That is not built.
