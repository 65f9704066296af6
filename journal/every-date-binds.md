# Every date binds

**Problem.** A relay took a date for a wrong clock if it was over 150 ms old or 50 ms ahead, and then answered as of now. That judgement rested on the relay's own time, so relays could differ on it.
It had been patched for [queues](bugs/n-queued-request-other-winner.md), [hold-ups](bugs/r11-old-dates-bind.md), [new nodes](bugs/date-after-a-move.md), [delays](bugs/n-delayed-date.md) and [lopsided links](bugs/e1-lopsided-links.md).

The last of those made it worse, since a clock that is out by less than its links' doubt is no longer corrected. In the simulator, with three regions and a bid every 25 ms, 200 dates gave this many extra winners:

| Tokyo | Date as the request arrives | Before | Now |
|---|---|---|---|
| Clock 65 ms slow | Just then | 184 | 0 |
| Clock 135 ms slow, lopsided links | Just then | 188 | 0 |
| Clock 250 ms slow, restarts into slow exchanges | Just then | 22, 23 | 0 |
| Right clock, lopsided links | 280 ms old | 132 to 158 | 0 |

| Option | Why not |
|---|---|
| Widen the window by the doubt | Any edge has relays on both sides of it |
| Correct a clock to the middle of its range | That was E1 |
| Blame the clock only for a date older than the request's timeout | The edge still moves with the relay's time, and a clock 1 s slow would be served while one 0.5 s slow was not |

None of those was built.

**Choice.** A query with a date gets that date's winner or a refusal. Only the request can make a date not count, by being over an hour from its own slot. `Exact` and the record of hold-ups are gone.

**Cost.** A proposer whose clock is about 200 ms slow, or whose request takes that long, is refused while bids rise. One whose clock is ahead waits that much longer, perhaps past its timeout.
How many real proposers that touches was not measured. With 145 ms out and 5 back, one simulated relay also refused a date 150 ms old, since freshness counts from when its question left.

Deadlines [allow for such a clock](bugs/n-hidden-clock.md) in another way.

## A client that dates its request and then connects

Nimbus opens a connection for each request after it has taken the date (status-im/nimbus-eth2 0608140f, `block_payloads.nim`). Three round trips later its date was forgotten, and every relay refused it while bids rose.

| Option | Why not |
|---|---|
| Remember winners for longer | P2 forbids serving a winner that is over 400 ms stale |
| Move a date that has grown old | Relays would differ on whether it had, which is the bug above |
| Move every request's moment | Other clients would wait for nothing |

**Choice.** A request whose `User-Agent` starts with `Nimbus/` is for the moment 500 ms after its date, which follows from the request alone. It may then arrive up to about 700 ms after its date: three and a half round trips of 200 ms.
Its timeout is 1,500 ms, and a near relay gives it a bid that is 500 ms newer than before. No real Nimbus was run.
