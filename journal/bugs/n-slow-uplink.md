# On a slow uplink a gateway calls healthy relays silent

**Found by** a tester of the clients (a model), on running relays. It was V8.

**How it showed.** A gateway's streams shared one uplink, and no relay failed. The bid was a 4.1 MB block whose pieces were all new.

| Uplink, Mbit/s | Three relays listed | One relay listed |
|---|---|---|
| 200 | 4.1 MB sent, saved in 240 ms | The same |
| 100 | 12.3 MB, 650 ms | 4.1 MB, 410 ms |
| 40 | 12.3 MB, 2.05 s | 4.1 MB, 0.9 s |
| 25 | `upload_timed_out`, four times out of four | Saved in 1.4 s |

**Cause.** A ping queues behind the gateway's own upload, and is overdue after 100 ms (`gateway/stream.go`). The gateway then starts the next relay's upload, which slows the first and makes that relay seem silent too.
A bid with no answer after 400 ms also goes to one more relay. A relay waits 2 s for an upload.

**Fix.** A relay sends a receipt for each chunk, if the hello asks. Receipts come down the link, so no upload delays them, and they count as answers to a ping.
The time that a bid may wait is counted on a clock that stands still during uploads.

**Tests.** `TestListingMoreRelaysLosesNoBidOnASlowUplink` sends 2 MB over 10 Mbit/s with three relays listed.

**Failed attempts.** These were judged on paper, and none was built.

- A longer limit, or one that grows with the upload, slows the move away from a dead relay.
- Bytes that TCP acknowledges are no proof of life. A proxy, or the kernel of a paused relay, takes them until its buffers are full.
- Either leaves the second upload at 400 ms, and two copies at 25 Mbit/s take over 2 s.

The first version with receipts allowed a fixed 100 ms. At 10 Mbit/s on busy cores one late receipt began a second upload, which made them all late. The limit now grows with the time that a chunk takes.

**Cost.** 13 bytes for each chunk of 64 KiB.
