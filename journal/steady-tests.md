# Tests that pass on a busy machine

One unit test failed once in CI, and never on a quiet machine. I looked for others in three ways.

| Way | What it found |
|---|---|
| Eight test processes on four cores, each stopped at random for 50 to 300 ms | Nine tests that leaned on a timeout. Two were bugs: [a gateway's own pause](bugs/gateway-blames-its-pause.md) and [an allowance that ended an upload](bugs/allowance-ends-an-upload.md) |
| A build with `-overlay`, in which Go's scheduler sometimes sleeps for up to 200 ms before it runs a goroutine | Two more, in 567 runs of a package. Stopping a whole process keeps its goroutines in order, so the first way had missed them |
| Reading for margins under 2 s | Blobs sent ahead, simulators' failover, and counts of calls just after a refill, when a slow write is rightly made twice |

Longer timeouts would have tested other limits than the product's. A clock for the gateway's health alone would have left every other timeout real.
So these tests keep their assertions, and run under `synctest` with a network in memory (`internal/base/bubble`). The cost is that they skip the relay's own listener, which other tests cover on real sockets.

## What failed

My first bubbles ran in parallel. Pebble keeps a channel in a `sync.Pool`, and to use it in another bubble is fatal. One package passed 36 runs with that fault in it.
`GOGC=off GOMAXPROCS=1` shows it at once, since the pool then always gives the old channel. Bubbles now run one at a time, and the pools are emptied after each.

## Still on the real clock

The end-to-end tests, the tests of real sockets in `web`, `ingest` and `peer`, and `TestOutsideChainAndStandardEndpointsOnly`, whose beacon client reads its socket directly. A pause of a second or two can fail some of them.
