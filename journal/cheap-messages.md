# Fewer packets and wake-ups for each message

**Problem.** On separate 2-core machines a voter spent 29% of its CPU in system calls and 19% in Go's scheduler. Payloads were
about to travel as series of chunks of 32 to 128 KB, and the transport paid for each message as if it were a whole payload: a probe
after its last shard, two more before a far answer could come, and a report for each of those and for the message itself.

Figures are from two pinned cores of a shared AMD EPYC VM with a load average of 15 to 35, so like runs differ by up to a third.
Packet counts are exact.

    go test ./internal/peer/transport -run '^$' -bench 'Series|Poll' -cpu 2

## The limit

1.5 MB takes 24 ms at 500 Mbit/s, and 25.3 ms with our headers and those of UDP and IP. Inside a region it needs about 35 system calls that
send, and one packet back. A profile of both ends gave 1.0 ms to AES-GCM and 1.0 ms to system calls, so the floor is 2 ms of CPU, and a
wake-up or two for each chunk. We spend about 5.5. The last chunk of a series arrives 24.6 to 24.9 ms after the first was due.

A small packet costs far more in waking a thread than in anything else (`experiments/wake-ups`, three runs):

| An idle process answers one packet | µs of CPU |
|---|---|
| **Go's poller, answering from the goroutine that read it** | 19, 26, 52 |
| The same, handing the answer to another goroutine | 55, 56, 71 |
| A thread that blocks in `recvfrom` | 64, 76, 84 |
| The same, hidden from Go's scheduler | 21, 24, 25 |

I expected a blocking reader to beat the poller, and it is the worst: each return wakes the runtime's monitor. Hiding the call gains
nothing sure. So the reader stays as it was, and what is left to save is packets, and hand-offs at about 30 µs each.

## What changed

| A series at 500 Mbit/s | Packets back, before | After | CPU of both ends in ms, before | After |
|---|---|---|---|---|
| 48 of 32 KB, inside a region | 101 | 3 | 7.0, 7.9 | 5.9, 6.3 |
| 12 of 128 KB, inside a region | 29 | 3 | 6.0, 8.8 | 5.5, 5.9 |
| The same, with an MTU of 1,400 | 29 | 3 | 26.1 | 7.2 |
| One of 20 KB, inside a region, with no reply | 3 | 1 | 0.5, 0.7 | **0.8, 0.9** |
| 48 of 32 KB, 80 ms and 0.5% loss | 195 | 3 | 25 | **35** |
| 12 of 128 KB, the same | 52 | 3 | 17 | **26** |

The last two rows include the shaper's CPU.

- **One report for a peer,** which waits 10 ms to ride on a control packet. A lone message with no reply now pays for a timer in an
  idle process, and costs more than it did. A copy that is answered within 10 ms pays for neither timer nor packet.
- **No probe unless a report is late.** A round's last shard says that it is the last, which draws an early report only if shards are lacking.
  The receiver also names what an idle message lacks, and says if its own reader is behind, since a stall would otherwise look like loss and draw more load.
- **Packets of 1,372 bytes.** The machines' tunnels have an MTU of 1,400, so every run was refused, and sent again as fragmented single packets.
- **Bulk handlers run on the reader,** and the reader no longer holds back other goroutines' control messages while it decrypts.
- **The risk of a repair is set for each shard.** At 0.1% a message, a payload in 48 chunks would have needed a repair once in 21 times at worst.
  The price is parity: 1.17 bytes a byte for 32 KB chunks at 0.5% loss where there were 1.14, and 1.10 for 128 KB. Far chunks should be large.
- **Long gaps do not count as random loss.** One overflow of 40 packets used to buy parity for the next few thousand.
- **Urgent control messages get parity** in place of repeats. A call to a relay 150 ms away used to be sent three times and served three times.
  An urgent packet is still lost about once in 1,100 times at 3% loss, which a run of 500 did show. Plain 2 KB messages have 0.26%, and one run showed that too.

Sending a forwarded chunk from the reader's own goroutine would save one more hand-off, about 7% of a series. It was not built, because
it would stop reading while it sends.

## Runs between regions

A run of packets that crosses the kernel as one is dropped as one by a queue on the sending machine, and by link emulators that sit there.
Parity of five shards cannot make good a run of 47. At 0.5% loss, one 1.5 MB payload in eight would wait a round trip.

| Option | Cost |
|---|---|
| Whole runs | The least CPU, and repairs wherever runs are lost whole |
| Runs of 4, with parity counted in runs | Not built. By calculation, 12% parity for 128 KB at 0.5% loss, where single packets need 5% |
| Runs until a long gap shows, then single packets | Not built. Every relay would pay for one repair after each start |
| **Single packets, 47 to a system call** | Chosen. About 5 µs a packet on loopback, which is the rise in the table's last two rows. At 2 Gbit/s, 1.5 MB takes 5 ms longer |

A voter sends about 6 MB a slot to other regions, so that is some 25 ms of its CPU. This machine's kernel has no netem, so the loss of
whole runs was not reproduced here. The choice is the cautious one.
