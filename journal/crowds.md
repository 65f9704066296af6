# Crowds of honest clients

## Problem

The limits against floods also shut out crowds. [`experiments/crowds`](../experiments/crowds) plays them against a devnet of five relays, each with two threads.
With 2,000 sidecars polling one relay, 27% of the answers were `unavailable`. 1,000 top-bid subscribers lagged 494 ms at p99.
A million validators who sign again in an epoch bring 2,604 registrations a second, and nearly every batch got 503.

## Results

Each range has three runs on a quiet 32-core AMD EPYC machine. Sidecars and subscribers all use one relay. No promise was broken, and no date got two winners.
With no crowd, a best bid reached every relay in 163 to 173 ms at p99.

| Crowd | Before | After | Best bid everywhere after, p99 |
|---|---|---|---|
| 1,000 subscribers, lag at p99 | 495 ms | 28 to 33 ms | 175 to 196 ms. The lab's own observer is a subscriber |
| 12 bid streams among them, lag at p99 | 16 to 40 ms | 20 to 40 ms | The same runs |
| 2,000 sidecars in Fulu, up to 10 polls a second each: refused | 41 to 44% | 0.7 to 1.1% | 170 to 177 ms |
| The same in Gloas, up to 5 a second | 84 to 86% | 3.1 to 6.7% | 166 to 175 ms |
| 40,000 validators twice, 2,604 a second to all five relays: batches that got 200 | 5 to 7% | All, in 1.7 to 2.1 s at p99 | 165 to 174 ms |

At 3 polls a second in Gloas, one run refused none of 17,976 requests. There the relay had two cores of its own. Sharing three with the whole devnet, it refused 2 to 6% at 2 a second.
On those three cores 2,604 registrations a second do not fit either. At 1,500, with a voter dead, 17 batches of 160 got 503.

Later changes were timed on nine cores of a busy machine, with one run each. The goals of no refusals and of streams within 50 ms are not met.

| Crowd | Before | After | Best bid everywhere after, p99 |
|---|---|---|---|
| 2,000 sidecars in Gloas at 5 a second: refused | 11% | 2.3% | 176 ms |
| The same in Fulu at 10 a second | | 2.8% | 171 ms |
| 1,000 bid streams | 984 refused | None refused. Lag of 42 ms at the median, and 133 ms at p99 | 192 ms |
| A million validators sign again, each batch to all five relays | | 381 s. All 10,000 requests got 200, in 4.6 s at p99 | 250 ms |

The first three rows are from before waits were evened and looks were shared. With even waits, one Gloas run on a busier machine refused 8.9%, and its sidecars sent 3% of their requests late.
In a pair with two cores for the relay and one for all else, even waits took refusals from 2.0% to 0.3%, all on new connections. Shared looks showed no gain there.
Three more pairs of runs were on a host that withheld two thirds of the CPU time. Most sidecars' runs there refused a quarter or more, and in one run 78% of the batches of registrations got 503.

## Top bids

All subscribers shared 2,000 frames a second, so a round of 1,000 took 500 ms on idle cores. A frame costs about 20 µs, of which three quarters is the `write` call.
So a lag under 50 ms needs over 20,000 frames a second, or 0.4 of a core while the top keeps changing, however it is built.

Subscribers now wait in one line, and are woken 20 at a time, 40,000 a second. The waker yields between groups, so the auction never waits behind 1,000 goroutines.
One goroutine that writes to raw sockets was not built. It could save a quarter at most, and would need its own TLS and its own care for slow readers.

## Polling

A relay remembers each moment's winner for 300 ms. Requests were paced at 5,000 a second on two cores, so 2,000 sidecars made a queue of 400 ms, and their dates ran out in it.
In Gloas each request also had its auth checked, which allowed under 1,000 a second.

| Change | What it saves |
|---|---|
| A request that gets a header counts a fifth toward the pace | The queue. Other requests keep the old pace, and each client's account keeps the whole charge |
| A proposer's auth is checked once | 1.1 ms a request |
| Auth and the auction's parent root are parsed once | Each was 9% of a Gloas request's time |
| A plain body up to 1 KiB needs no turn to be decoded | A second limit of 5,000 a second |

Two changes to how the queue rests gained nothing that showed on busy cores, and were dropped: longer strides after headers, and shorter rests.
A longer memory would not help, since P2 rules out an old winner. Nor may the relay choose the answer first and pace the reply, which would serve a stale header.
The price is that a flood of valid header requests gets five times the CPU that it did. A registered proposer has another queue.

A poll costs about 130 µs, so 10,000 a second take most of two cores. Half of that is `net/http` and the kernel, and no other part is a tenth. These came later, and were timed only together:

| Change | Why |
|---|---|
| A request that is refused for its age gets the refund too | One long wait cut the pace to 5,000 a second, at which 2,000 sidecars wait 400 ms for good |
| After headers the queue rests only until Go has looked at the network | It slept for as long as it had worked |
| After 50 ms, served clients get three turns of four in order of arrival | The median wait was 112 ms and the longest 659 ms. In a model with 500 clients and jobs of 1 ms, the longest fell from 2.6 s to under 0.75 s |
| Preferences in use are not read from the disk again, and the winner's header is parsed once | They were 9% and 2 to 8% of a request |
| Requests that wait for proof share one choice of auction | That was half of each pass over them, under the auction's lock |

The first version of even waits let overdue clients keep their free turns. A flood of them then buried a true newcomer for 1.25 s, which a test caught.

## Bid streams

Only a slot's proposer can open one, so a crowd is many copies of its auth. The limit was 16 for a proposer, which also let whoever had seen the auth shut the proposer out. It is now 16 for each address.
Each stream looked every 10 ms, which for 1,000 is more than two cores. Having each look in turn after a change gave the lag above. Now one look serves 33, and a proposer's first 16 streams never wait in that line.

## Registrations

| For 2,604 a second | Roofline |
|---|---|
| Signatures, at 0.69 ms in batches | 1.8 cores |
| Traffic to each voter: three writes of about 220 bytes | 14 Mbit/s |
| Each voter's log: those and their keys | 2.3 MB/s, and 15 syncs a second |

Only the signatures matter. But a sidecar sends its batch to every relay that it lists, and each paid all of that, with one of its two cores.
Now the relays hand each share of a batch to one voter, so the network pays once and five voters pay 0.4 of a core each.

| Not built | Why |
|---|---|
| Summing signatures by Pippenger's method, and keeping keys unpacked | About a fifth less, on paper, where the waste was fivefold or more |
| Waiting at random for another relay's result | It delays every batch, and does nothing for one relay that gets them all |
| Passing refusals back from the voter | More on the wire, and a second place where a batch is judged |

A table of a million showed two more faults. The memtables took the whole cache of 8 MiB, so each look-up read filters and indexes again.
And a voter that was 2.5 s behind had its work repeated by a second, and after 5 s by every relay. On three cores at 1,000 a second, 39% of requests got 200, and with both fixed all did.

Comparing copies was the other waste. While writes are under way many buckets differ, and a relay fetched each whole and looked up every record: 44 KB and 244 reads for one change, at a million.
It now sends 8 bytes for each record that it has, and gets only those that it lacks.

## On a quiet machine

With eight cores for each devnet, 2,000 sidecars got no refusal in six runs of each fork (9bd3c77 and c4aff94). Subscribers lagged 26, 27 and 27 ms at p99. Two goals were missed.

| Tried | p99 before | After |
|---|---|---|
| 1,000 streams: at the last moment, send the bid that is still going round | 89, 82, 67 | 117, 100, 110 |
| [Send the expected winner](../experiments/crowds/expected-winner.patch) while the last moment's proof comes. It was taken out again | 92, 98, 110 | 103, 89, 59. Bid to everywhere went from 194, 198, 195 to 207, 218, 268 |
| `one-site` getHeader: pull words from every near region, and answer once the word is given | 24, 28, 33 | 30, 32, 29, though 9 became 4 in the simulator |

The last is in `experiments/one-site/near-words.patch`, with a push of words that was not timed.
