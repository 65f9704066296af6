# C7: the only bid on a new root was told `outbid`

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** A reorg kept the parent hash. A bid on the new root reached a relay 20 ms after other regions' nodes had announced it, and was refused unread against
the old root's best.

**Cause.** A trace names no attributes, and the news was still 70 ms away.

**First fix.** A bid that seems beaten waits, unread, until its relay has a quorum's news as of its arrival, and is then screened again. That news has the voters' views of the chain.
So `outbid` is true of every auction that a quorum's nodes had announced when the bid came. On running relays the bid is now saved and served.

**What that left has no fix for a bid that names no root and is refused unread.** Take two runs. In one a builder sends a low bid on the old root. In the other its own node has seen the reorg first,
and it sends a bid of the same value on the new root. The traces differ only in a block hash, which says nothing without the block. No relay's node need have seen the reorg yet, so holding the bid for a round trip
to a quorum, or for any fixed time, does not tell the runs apart. Only the whole block does, since the root is bound by its hash alone. Reading every beaten bid is the 15 GB/s that suppression is there to avoid.

So a relay must give both the same answer. Calling neither `outbid` would have builders send every beaten bid again elsewhere.

**Second fix.** A bid may name its root: on a stream, or in the trace of the common Gloas submission. It is then placed in its own auction, or waits for that to open, so `outbid` is true and needs no wait.
A gateway works the root out for a builder that names none. The relay names its open auctions before it says `outbid`, and the gateway hashes the block under each root. If none fits, the answer is `unknown_parent`, which builders retry.
That check needs the body and a trie of its transactions, so it has a tenth of a core for each key. Past that, and at a relay's standard endpoint, a bid with no root is judged as after the first fix.

**Third fix.** The answer claimed more than the relay knew. For an unread bid with no root it now names the root on which a better bid is stored, which is true in both runs, and the builder knows its own.
A relay that has the better bid and not its root answers `unavailable`. The simulator no longer lets a rival on any root excuse an `outbid`: it must be on the root that the bid or the answer names.
Another `reason` would have broken programs that match on `outbid`, and rbuilder compares the whole message, so the root is a new field. A TCP answer has only that message, and keeps the gateway's check alone.
A builder that ignores the field is as it was. Each such answer is 69 bytes longer on a stream.

**Fourth fix.** Over TCP the gateway has every body, and the answer cannot name a root. So each such `outbid` now waits for the check, on up to half of the cores, and gets `unavailable` after 1 s (`TestNoBidOfABurstOverTCPIsOutbidOnAnotherRoot`).
That costs a trie for each beaten TCP bid with no root. Over HTTP the answer names its root, so beaten bodies stay unread.

**Fifth fix.** A builder that reads only `reason` was still told something false. The core now answers an unread bid with no root `not_needed`, which is not final, and still names the root.
The relay then reads that block if it has time (`internal/ingest/validation/roots.go`). If it fits that root, the answer is `outbid`. If it fits another that is announced within 500 ms, it is offered again there, and may be saved. Otherwise it gets `unknown_parent`.
This is the same for every way in, so the gateway's check and its two tests are gone, and a verdict is the answer that was given. The Go client gives a v0.6.0 relay's answer the new code.

A new code was not used, since a v0.6.0 gateway would have made it a 400. `unavailable` would have had gateways send each beaten bid to every relay. Reading them all is the 15 GB/s again.
It costs each relay up to 4 MiB a second of uploads and hashing, and a beaten bid with no root up to 500 ms more. The load generator records this `not_needed` as `outbid`, so that its checkers still demand a better bid.

**Tests.** `TestABeatenBidWithNoRootIsOutbidOnlyOnceItIsRead`, `TestAnEarlierRelaysOutbidOfAnUnreadBidIsNotFinal`, and on running relays `TestABidOnARootThatOnlyItsBuilderHasSeenIsNeverOutbid`. `TestABidThatNamesNoRootIsToldOnWhichItIsOutbid`, `TestTheOnlyBidOnANewRootIsNotOutbid` and `TestARelayThatHearsNoQuorumCallsNoUnreadBidOutbid`. `TestABidOnARootThatOnlyItsBuilderHasSeenIsNotOutbid`, whose bid names its root. `TestABidThatNamesNoRootIsNotOutbidByAnotherRoots` failed until the fifth fix.

**Failed attempts.** The first build ended the wait as soon as the old auction was shut. News of the reorg comes before that of its new attributes, so the bid got `unavailable`.
The second let beaten bids take all of a stream's places, and a tester of it (a model) saw 3 of 20 best bids get `overloaded` at 45,000 bids a second. They may now take half (`TestBeatenBidsWaitWithinTheirSendersShare`).

**Cost, for bids that name no root.** Past about 20,000 beaten bids a second from one sender, the rest get `overloaded`. A beaten body that had to be read whole keeps its memory while it waits. A bid that was beaten when it came used to be answered at once. In the simulator, with 40 relays on Kestrel's links, it now takes 136 ms at the median and 198 ms at p99 in a burst, and 177 and 234 ms in a calm.
A whole body keeps its connection for that long, and a builder that waits for each answer bids less often. A relay that has just been cut off answers `unavailable` after up to 1 s.
On five running relays with the `default` scenario, in one run of each build, the p99 of all answers went from 199 to 206 ms.
Under the full burst on 40, where 95% of the answers are `outbid`, it is [over its target](../cost-of-fixes.md#what-the-fixes-since-the-fourth-release-cost). This fix is the likely cause, though it was not timed alone there.

**Sixth fix.** A second reader (a model) saw that such a `not_needed` still had the message of `outbid`, and over TCP no root. So did `replaced`, and a bid that had only waited behind replaceable ones. Now only `outbid` has it.
rbuilder (6037fa72) goes on bidding after any of the wordings that we weighed:

| An unread bid's 202 | What rbuilder does |
|---|---|
| A sentence of our own as `message` | Warns, and counts an error, for every beaten bid. That is [L11](l11-rbuilder-counts-errors.md) again |
| No `message`, and a `note` that quotes "below floor" | Counts it as accepted. `replaced` and a bid that waited now get this, as they did replace earlier bids |
| "payload attributes not (yet) known", and our sentence in `note` | Passes over it as not accepted. We chose this. The relay does not know the bid's attributes, and a builder that reads no further sends it again |

rbuilder has no TCP client, so that answer is the sentence, with the root. `TestNoBidOfABurstOverTCPIsOutbidOnAnotherRoot` is back, with the relay's own reader, and fails without this fix.
All 50 bids must still get `unknown_parent`. Of 150 more, those that the relay has no time for must be told the root. [L18](l18-beaten-uploads.md) has since changed who reads a streamed block.
