# Keeping beaten bodies off the link

**Problem.** A relay answered a beaten bid from its first bytes and then drained the rest, cheaply for its cores. On separate
machines the cost is the link: 5% of a burst at three relays is 170 bodies a second each, or 2 Gbit/s into 500 Mbit/s. The
[earlier choice](builder-api.md#whole-body-bids-discard-the-rest) was made on loopback, where that is free.

The figures come from `BenchmarkBestBodyAmongBeaten` under a 500 Mbit/s token bucket (`docs/builders.md` has the command), with 170 beaten
bodies a second, on a busy machine. The winner needs 24 ms alone. Its connection was warm in these runs.

| What happens to the rest of a beaten body | Arrives of each | Winner's median, ms | Slowest of 30 to 50, ms |
|---|---|---|---|
| Drained | 1.5 MB | 209 | 938 |
| Left unread, and the connection closed | 130 KB | 28 to 35 | 68 to 78 |
| And `TCP_WINDOW_CLAMP` set on accepting | About the same | 28 to 29 | 66 to 68 |
| And the buffer shrunk on accepting | 21 KB | 26 to 28 | 27 to 30, but 500 packets dropped |
| And a small buffer on the listener, free to grow | 32 KB | 27 to 30 | 82 to 226 |
| And a small buffer on the listener, fixed for connections whose handshake was quick | Up to 380 KB | 129 to 169 | 164 to 322 |
| **The same, fixed for addresses that have ever had a quick handshake** | 32 KB | 27 to 30 | 30 to 36 |

The first two rows are the commit "Let nobody hold a relay's room by stalling, and take rbuilder's bids" and its parent. The middle ones each differ from the last by one socket option.

- Shrinking a buffer after the handshake takes back a window already offered, and a dropped packet could cost the winner a 200 ms timeout.
- A small buffer set on a listener also fixes the window scale for good, unless `SO_BUF_LOCK` unlocks it. Go's listeners use Multipath TCP, which refuses that option.
- Judging distance by each handshake fed on itself: a queue made senders look distant, which opened their windows, which filled the queue.
- Draining slowly on a connection that stays open was not built. The builder's kernel takes the whole body, so its next bid, perhaps the best, would queue behind it.

On new connections the winner takes 28 ms (slowest 41), and the draining build failed to finish the benchmark. At 30 bodies a second it took 56 and 152, against 27 and 28.

**What it costs.** A nearby builder pays a handshake for each bid. A distant one keeps its connection within a budget, since
reopening a window takes it longer than a body takes the link. That branch is untested on a link with real delay. A client that
sends everything before it reads needs its body read, and one at a time is. I had assumed that net/http lingers before it resets a connection.
It does not if the client sent `Connection: close`, as Python's `urllib` does, which only running that client showed.

## Reading the winner

SSZ is now cut and hashed as it arrives, each blob straight into its piece. That halves the allocation (3.2 to 1.7 MB, and 5.8 to 1.8 with
gzip), and lets pieces be forwarded early. The upload takes the link's time, 25 ms. JSON is decoded as it arrives too: 52 ms, from 55.

JSON with gzip is no faster, at 42 to 48 ms against 36 to 44, where the link needs 28. Three quarters of its CPU goes on inflating hex.
Inflating on a second goroutine (`experiments/beaten-bodies/inflate-aside.patch`, on `95d3b67`) gave 44 to 49, so it was dropped.

A beaten streamed bid costs both ends 2.3 µs together on a busy stream, as before, and about 40 µs when each write has one bid.
