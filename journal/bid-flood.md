# A flood of streamed bids, and headers beside it

At 300,000 bids a second on 40 machines, 1.7% of headers took over 200 ms, and the profile's largest part was a
[goroutine per bid](scaling.md). In the ordinary burst getHeader's p99 was 13 to 36 ms, against a target of 5.

## Method

`tollgate devnet --scenario experiments/scenarios/flood.toml` sends one builder's 2 KB bids to one of three relays, 65 to 125 ms
apart. Each relay was pinned to two cores of a 32-core machine that others were using, at load averages from 15 to over 200.
CPU is the flooded relay's in its busiest 0.7 s of each slot, over the burst's bids. It includes about 45 stored bids and 40 headers.
getHeader is asked of all three relays, and timed by the client.

## No goroutine before a turn

A stream now gives the node all the bids of a message, up to 64, under one hold of the lock. Answers come back by callback
and join the stream's next write. Only a turn starts a goroutine. The next profile showed each tick scanning the whole queue for
bids 3 s old, so the queue now remembers its earliest.

| Bids/s | Runs | CPU µs per bid, before | After | getHeader p99 ms, before | After |
|---|---|---|---|---|---|
| 23,000 | 3 | 42 | 30 | 3.8, 5.5, 6.1 | 5.9, 13.3, 7.3 |
| 60,000 | 3 | 27 | 16 | 21.6, 72.6, 20.3 | 9.5, 7.7, 10.2 |
| 100,000 | 1 | 20 | 12 | 30.3 | 12.9 |
| 150,000 | 1 | 12 | 12 | 53.5 | 8.6 |

Between the first two rows, each further bid cost 18 µs before and 7 after. Peak memory at 150,000 fell from 136 to 70 MB.
No header was refused at 100,000 or 150,000.

At 23,000 the relay was never short of a core, and headers are no faster. In three earlier pairs they took 6.2, 11.1 and 4.3 ms before, and
6.3, 5.0 and 3.9 after. In one of those, at a load average of 378, 11% of the bids were refused. I did not keep the reason. A stall of
220 ms fills the builder's allowance of 5,000, which refused 117 bids in another run.

At 100,000 that allowance refuses 44% of the bids (21% before), and the answers' median is 101 ms. **At 150,000 one stream
falls behind**, by 640 ms for one bid, and its uploads wait behind its bids. A slot's best timely bid went unacknowledged in both
runs of the new code, and the old code's run had two violations too. In the second run 2,070 bids got no answer.

I expected system calls to be next, and meant to pace reads and writes. Together they were under a tenth of the profile, so I did not.

## Spare threads

With real payloads, headers wait for a thread and not for the lock. While all of its threads are busy, Go polls the network only
every 10 ms. A relay now runs four more threads than it has cores, and splits heavy work by cores, so the kernel decides who runs.

The same rig, with 3,000 bids a second from 300 builders, 1.5 MB shared payloads and 2% whole-body bids. Times are p99 in ms.

| Series | Spare threads | getHeader | Bid to everywhere |
|---|---|---|---|
| First try, heavy work split by threads | 0; 4 | 29.5; 8.2 | 255; 257 |
| At a load average of 200 | 0; 2; 4; 8 | 34.8; 16.4; 21.9; 15.9 | 308; 264; 416; 346 |
| b8b194b, three runs | 0 | 20.3, 11.7, 10.5 | 223, 210, 193 |
| b8b194b, three runs | **4** | 13.4, 7.7, 9.7 | 227, 217, 228 |

Headers were faster in every pair, but **still miss 5 ms**. Bids may pay for it with about 15 ms, which these runs are too noisy to
settle. A new winner's header also costs a signature check and a signature, so its median is about 2 ms.
[A quieter rig](headers.md) later showed that they pay nothing.
