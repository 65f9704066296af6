# What a beaten bid costs at the front door

Almost every bid loses, so the API's cost is the cost of saying no. The aims were under 1 ms of CPU for a beaten 1.5 MB
whole-body bid, and a few microseconds for a streamed one.

Figures come from `go test ./internal/api -run '^$' -bench . -cpu 2` at `3e12890`, over loopback with a fake backend, on an AMD EPYC
machine shared with other heavy jobs. CPU times cover the client and the relay together, as both run in one process.
Ranges are over three runs unless noted.

## Whole-body bids: discard the rest

| 1.5 MB bid, CPU ms | Beaten | Read and cut into pieces |
|---|---|---|
| SSZ | 0.9-1.0 | 3.0 |
| SSZ, gzip | 1.0-1.1 | 3.9-4.4 |
| JSON (3 MB) | 1.5-1.7 | 9.5-10.6 |
| JSON, gzip | 1.0-1.4 | 31-32 |

In a profile of the beaten SSZ case the relay's goroutine had 30% of the samples, about 0.3 ms, and the client's write had
61%. The relay flushed its answer and read the rest into a pooled 512 KiB buffer, as it still does under TLS. Without TLS
it now [has the kernel drop the bytes](peer.md#dropping-beaten-bodies-in-the-kernel). Closing
the connection instead was not built, as it costs a builder a handshake per bid and can lose the answer.

Sent open loop at 2,500 bids a second for 2 s, from Go's HTTP client on 8 cores, all 5,000 bids got their 202, with a p99 of
4.4 and 5.5 ms in two runs. The client opened 15 and 18 connections. (This was a one-off run, not one of the benchmarks.)

## Streamed bids: yield before writing

At first each bid had a goroutine, which [later went](bid-flood.md). I guessed that this would be the main cost. It was 14% of the profile,
and system calls were 42%. So the question was how long the writer should wait for more answers. 300 bids were in flight:

| CPU µs per beaten bid | 1 connection | 30 | 300 |
|---|---|---|---|
| Write as soon as anything is queued | 8.5-9.7 | 16-18 | 38-54 |
| The relay writes at most once a millisecond | 6.3-6.8 | 8.1-12.6 | 47-52 |
| **Yield once, then write** | 5.6-6.7 | 10-12 | 46-67 |

Yielding saves about as much as the timer, and does not hold a request for a payload back by up to 1 ms. The losing
variants differ from `sendQueued` in `internal/ingest/stream/conn.go` only at the `runtime.Gosched` line: the first omits it, and
the second sleeps there until 1 ms after the last write.

With one bid per connection at a time nothing can be batched, and a bid costs about 50 µs for both ends. That misses the
aim. It is the case of the many small builders; the few large ones, who send most bids, get the first column.

## Uploads: one system call per chunk

An upload of 1.5 MB of new pieces took 7.0 and 8.4 ms of CPU in two runs, 42% of it in the client's writes: the websocket
library masks and sends 4 KiB at a time. `stream.Wire` gathers a message into one write. Together with a smaller read-ahead
at the relay, that brought it to 4.4-5.2 ms. An upload with no new piece takes 0.3-0.5 ms.

The manifest and the new pieces are one list, in which a piece is either its bytes or its name. A piece that is sent has no
claimed name to check, and the relay hashes each piece while the next chunk is arriving.
