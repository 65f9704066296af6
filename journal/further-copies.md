# One rule for further copies

## The problem

After a launch, five pieces of code could send a bid again, and each had its own guess at overload.

| Kind | Sent by | Held back by |
|---|---|---|
| A retry | The entry relay | The backlog, and then full cores, a missing receipt at home or late syncs |
| A replacement for a region whose disks had failed | The entry relay | Nothing |
| Spreading a saved bid | The entry relay | The backlog |
| Finishing an echoed bid | A coordinator | A shortage of CPU with queueing, a backlog of over 400 ms, or its own slow disk |
| A hedge | A coordinator | The backlog, with no limit on how long that was believed |

So no one place could count them against a window.

## The rule

A relay that has a bid which is still wanted sends it wherever a receipt is neither in hand nor awaited, once no queue can explain that (`replication/further.go`).
A receipt is awaited until it is overdue, or one of its holders has failed. A replacement is now only a retry that comes early, and spreading is a retry that wants every region.
The roles differ in what "wanted" means: unsaved and unbeaten, on top for 200 ms, or echoed while proposers ask. Every copy passes `mayCopy`, hedges too.

It changes four things.

- An early retry leaves out the regions that are still awaited. It used to go to all that had no receipt.
- A bid that needs a failed relay waits for full cores, which can make a live relay seem dead, and for any backlog past 400 ms. The loss itself makes receipts late.
- Finishing waits for the queues as a retry does. It used to stop altogether at one of three thresholds.
- No hedge is sent once most regions hold the bid.

The spare region is part of a launch, and stays in `choose.go`.

## What failed

**I first sent an early copy only if the regions that were left made no majority.** That saves a copy when a spare covers the loss. But with two regions' disks failing, news of the second took 240 to 390 ms
to reach a follower, and a 3 MB bid was saved in 544 ms where its story allows 450. Replacing the first loss at once is what keeps a spare for the second.

The guess that a large bid is queued at its own relay (700 ns a byte, with full cores or no receipt from home) was kept. It came from [a collapse of running relays](bugs/s10-collapse.md), and a launch's own queue shows in no backlog until it has been stored.

No gain in speed was expected of this change.

**Two failures in turn made two early tries,** and the second went to the regions that were known to have failed, as any second try did. A story whose disks fail for 300 ms showed it with three dice of eight. Such a region is now asked only once a try is overdue.

On running relays, `osprey-outages` took 281, 555 and 306 ms at p99 with this and [the passing of stalled forwarders](stalled-holders.md), against 338, 797 and 301 without, on new seeds and a busy host. That shows no difference.
