# The onset of overload

## The problem

With [one controller](one-controller.md), twenty builders that started at once with all-new payloads left the proposer a bid that was 2.5 s old, and the next slot was slow.
Slow disks passed their 2 s limit only on some seeds. A trace of launches, copies and receipts showed four causes.

| Cause | Rule |
|---|---|
| A region launched again 20 to 30 ms after its first, and again at 200 ms, since an unfinished upload was not believed. Up to 19 launches left before one was stored | **Slow start.** A bid of an untried size whose upload is slow has the region for 700 ms a MB. An unfinished one has over 200 ms only if another builder's is slow too |
| Other regions' copies filled an interface, so uploads brought no bytes and seemed withheld | **Patience.** Such an upload keeps its place for 200 ms while any launch has no receipt |
| The backlog needed late receipts, and the first came after a second | **Overdue launches** from most regions are a backlog. **Followers** take their scheduler's, or they retried beaten bids to all five regions |
| Coordinators finished a queued bid with eight more copies | **No finishing** while the backlog is over 400 ms |

## What was tried

Each cell is the age in ms of the proposer's bid in `overload_test.go`, lowest to highest, on four to ten seeds from 0. The limit is 2,000.
The rules were added in turn, and only some were taken away again, so not every rule has a figure of its own.
The rows from the third to the sixth also had a stricter rule for finishing, which [failed](#what-failed).

| Rules | Disks, 60 MB/s | An eighth of the cores | 100 Mbit/s | 200 Mbit/s |
|---|---|---|---|---|
| Before | 980–1,340, and 2,200 two commits earlier | 2,620 | 2,540–2,620 | 1,180–2,540 |
| Overdue launches and followers. The next slot is no longer slow | 700–1,260 | 2,620 | 2,620 | 1,180–2,620 |
| All but patience | 540–780 | 840–1,020 | 1,560–1,980 | 840–1,100 |
| All but patience and followers | 540–1,340 | 840–1,020 | 1,500–2,540 | 840–1,100 |
| All | | | 1,500–1,980 | |
| All, on seeds 10 to 21, which were not used for tuning | 540–1,260 | 840–1,180 | 1,500–1,540 | 840–1,100 |
| **As built,** on seeds 10 to 19 | 700–1,300 | 840 | 1,500 | 800–840 |

`osprey` in the simulator did not change: 153 / 195 and 153 / 198 ms at p50 / p99 on seeds 7 and 8, before and after. That, and the runs below, still had the stricter rule for finishing.

## What failed

- **One window for the network,** of two or three unstored launches. Every region launched as it opened, and 100 Mbit/s had 2,620 on some seeds. It also idled slow disks.
- **No finishing while the region's own receipts are late.** A cut makes them late too: with two regions flapping, 22 of 1,464 headers were slow, against none.
- **Only three regions during a backlog.** It gained nothing, and lost at 100 Mbit/s on up to five seeds of eight.
- **Holding the region for any unfinished upload of an untried size.** It passed, but one builder that withholds or trickles could then hold the others for longer than the scheduler's tests allow.

## What remains

No single rule was found. Each region's first two launches still leave before anything can be known, since a `Valid` comes only after the upload.
At 200 Mbit/s, 4 MB bids leave a bid that is 2.8 s old, and 8 MB bids leave none, on four seeds of four. That is [S10](bugs/s10-collapse.md) now.

Five running relays with 8 MB bids at 200 Mbit/s sold both overloaded slots in one run on a busy host. Each saved only 4 of its 200 bids, the next slot was slow, and P1's rule that the best bid is taken still broke.
Running relays that are short of CPU were not tried again.

`TestStateStaysFlatOverManySlots` failed by 6 elements of 1,579 with these rules. Watched launches outlived their slots' window, and no longer do.
But most of the growth was sales that wait for a row, whose number goes by the dice, so that test has little room.
