# Repair takes the riskiest bid first

**Problem.** Audits and copies both waited for every burst of bids, with no bound. Under unbroken bidding `repair_pending` stayed above 0 and retention deleted nothing.
A tester (a model) saw bids stay short of copies for 36 s on starved cores, and lost some with three wipes in that time. Pages went newest first, so an old bid's last copy also waited for all newer history.

| Option | Verdict |
|---|---|
| Never wait | A refill of bids with five copies left would share every burst's cores and links for hours. Not built |
| Bound each wait | It still takes seconds for each step of a last copy. Kept for bids at no risk: after 6 s they have a quarter of each second |
| Let each order age out of its wait | It needs state at both ends, and frees too few orders to keep up with retention. Not built |
| **Grade each order by the copies that are left** | Chosen |

A bid is at risk if it has one or two copies **and** some voter is silent or refilling. Without the second condition, a bid that was outbid on its way to its holders would have repair work in ordinary bursts.
Audits no longer wait at all, since only they can find the risk. The machine's `Yield` is gone.

The census knows how many disks are lost, and so the worst that a page which nobody has listed can hold. A page that is less risky than that is set aside until the rest have been listed.
With one disk lost every page is alike, and nothing is listed twice.

## Figures

`experiments/scenarios/wipe-in-a-burst.toml` wipes two of five voters under unbroken bidding. The time is from their restart until their `repair_pending` shows no bid, in seconds. It covers every copy, and not only each bid's next.

| | Before | After |
|---|---|---|
| Two networks side by side on four cores, seed 6701 | 11.3, which is when the bidding ended | 1.1 |
| The whole network and its load on one core, seeds 6711 to 6713 | 5.1, 4.8, 5.1 | 1.8, 2.1, 2.0 |

On one core the new build's three runs failed P5, one of them P4 too, and the old build's passed. They ran at different times on a busy machine. Run side by side on two of those seeds, both builds failed P1's rule of best bids and P5, from slot 1 on, before any wipe.

Retention's stall was not seen again on running relays. On busy cores the load's bursts had gaps, and with 6 s of `retention` the fullest disk stayed under 39 MB before and 33 after, on seed 6774. `TestRetentionAndOtherCopiesGoOnUnderUnbrokenBidding` has a burst with none.

## What 2 s cannot cover

- A link carries 70% of its `bulk_mbit`. With three copies of each bid, a wipe puts days of history at two copies, and that takes hours in any order. Such a refill no longer pauses for bursts.
- An audit waits 3.5 s for a voter that is silent as well.
- Nobody knows of a wipe until the voter has started again, or has been away for a minute.

**A wrong turn.** The holder first chose a part, waited for its link and then sent it, so one part left after a burst had begun. Sending before the wait lengthened the link's queue from under 300 ms to 343. It now chooses again after the wait.
