# Noisy clients

**Problem.** Limits on size and memory held, but one client could still take others' turns. Five real relays ran with
`GOMAXPROCS=2` on six cores of a shared machine. One loopback address flooded one relay while a client at another address
registered, bid and proposed there. Each figure is from one run. With no flood a bid took 140 ms and a v1 block 480 ms.

| Flood | Before | After |
|---|---|---|
| Forged high bids under fresh keys, with a simulator, 500 connections | A new builder's bids refused after 3 s | 140 ms |
| The same on 8 streams | The relay lost its freshness, and refused bids and headers | Bid 180 ms, header 13 ms |
| JSON bids withheld under 40 listed keys | First bid 1.6 s | 143 ms |
| Signed blocks with bad signatures, 300 connections | Block 906 ms, 19 s of CPU | 477 ms, 8 s |
| Forged registrations, 100,000 a request | Others refused as `overloaded` | 256 ms |
| Forged registrations, 300 requests of 64 | No answer in 4 s | 995 ms |
| Read-backs of missing bids, 300 connections | 1,374 refused at the limit that everyone shares | None refused |
| Header requests, 200 connections | Header 9 ms | Left as it was |

**Choice.** Keys are free and addresses are not, so side turns, places in the queue and signature checks are shared out by
address. Banning an address after bad signatures was rejected untried: behind a proxy it would ban the proposer too.

**What was wrong at first.** Sharing by address did nothing for a builder at the forger's own address, whose bids were still
refused after 3 s. Taking a failing address's oldest offer, not its highest, got them through in about 700 ms against 500 connections.

**Left open.** At the forger's own address that delay grows with its connections, and bids withheld under 40 keys still
crowd out a whole-body builder. A listed builder's stream does not share these turns.
