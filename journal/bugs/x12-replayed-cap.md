# X12: a replay can set a cap that the proposer never sent (a limit)

**Found by** a reader of the project's records (a model). It is what [W2](w2-replayed-cap.md) left.

**Cause.** In builder-specs 441cb56, of 2026-12-21, an auth signs only `data` and `slot`. The same one serves for the cap and for the bid. The authors know: pull request 188 makes the first cap stand for that reason.

| Client | When it sends a cap |
|---|---|
| Lighthouse f06dcafa | At each slot's start, for every builder and every duty of this epoch and the next that has not had one. That includes the slot that is starting, which the spec allows since pull request 206 |
| Prysm 37217027 | For every builder and later slot of this epoch, and from mid-epoch for the next. Again after a failure, a reconnection or a change of duties |
| Teku 82925a34, of September | It had only the request's types and client. Lodestar could not be read |

**What is fixed.** Any request for a bid or stream has a quorum store its time. A first cap that reaches any relay later gets `too_late`, with 100 ms allowed for clocks and as long as that write takes.
So an auth that is overheard, or read from a log, is of no use afterwards.

**Why no fix removes the rest.** Take two runs. In one, Lighthouse restarts, and sends a cap and then a request as its slot starts. In the other, a proposer sends only the request, and somebody who reads its link gets a cap in first.
The relays get the same bytes at the same times, so they take both caps or neither.
Refusing every cap near its slot does not help either. A true cap shows the auth too, an epoch ahead, and the same reader can get another value in before that. Only a signature on the cap, or HTTPS, stops such a reader.
A token for caps would refuse every client that follows the spec, and would cross the same link.

**What that proof leaves out.** A replay is also taken for about 100 ms after the request, or for as long as the request's write takes. For a slot after the next, it is taken until the relay has heard of that write.
Relays' clocks may differ by 100 ms, so less slack would refuse true caps. A relay could be exact about its own requests, but a replay would go to another.

**Failed attempts.**

- The first fix offered "no cap" as a rival in the cap's own choice. A tester (a model) saw it beat a true cap that had been sent 50 ms earlier, once in 27 tries, and v0.6.0 read it as a cap of zero.
  The request now has an entry of its own, which needs no level, and a cap is judged by when it reached the machine.
- It also heeded only requests for the slot's own start, so an earlier one could still be replayed.

**Tests.** `TestAFirstCapIsJudgedByWhenItArrivedAndNotByWhenItIsWritten`, `TestARelayThatMissedTheRequestForABidRefusesALaterCap`, and on running relays `TestTheAuthOfARequestForABidSetsNoCapAfterwards`. `TestACapIsSignedByItsProposer` and `TestACapJustAfterTheRequestForABidIsRefused` are expected to fail.
Two end-to-end tests asked for a bid and then sent a first cap. They now send it first, or in the next slot.

**Cost.** Such a client loses its cap, which v0.6.0 took and still takes. A first cap for this slot or the next waits for one more round trip. A slot with no cap costs one choice by a quorum, for which no answer waits.
