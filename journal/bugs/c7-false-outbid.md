# C7: the only bid on a new root is told `outbid` (partly fixed)

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** A reorg kept the parent hash. A bid on the new root reached a relay 20 ms after other regions' nodes had announced it, and was refused unread against
the old root's best.

**Cause.** A trace names no attributes, and the news was still 70 ms away.

**Fix.** A bid that seems beaten waits, unread, until its relay has a quorum's news as of its arrival, and is then screened again. That news has the voters' views of the chain.
So `outbid` is true of every auction that a quorum's nodes had announced when the bid came. On running relays the bid is now saved and served.

**What is left has no fix while beaten bids are refused unread.** Take two runs. In one a builder sends a low bid on the old root. In the other its own node has seen the reorg first,
and it sends a bid of the same value on the new root. The traces differ only in a block hash, which says nothing without the block. No relay's node need have seen the reorg yet, so holding the bid for a round trip
to a quorum, or for any fixed time, does not tell the runs apart. Only the whole block does, since the root is bound by its hash alone. Reading every beaten bid is the 15 GB/s that suppression is there to avoid.

So a relay must give both the same answer. Calling neither `outbid` would have builders send every beaten bid again elsewhere. A builder could instead name the root with its trace, which needs a change of the builder API.

**Tests.** `TestTheOnlyBidOnANewRootIsNotOutbid` and `TestARelayThatHearsNoQuorumCallsNoUnreadBidOutbid`. `TestABidOnARootThatOnlyItsBuilderHasSeenIsNotOutbid` is expected to fail.

**Failed attempts.** The first build ended the wait as soon as the old auction was shut. News of the reorg comes before that of its new attributes, so the bid got `unavailable`.
The second let beaten bids take all of a stream's places, and a tester of it (a model) saw 3 of 20 best bids get `overloaded` at 45,000 bids a second. They may now take half (`TestBeatenBidsWaitWithinTheirSendersShare`).

**Cost.** Past about 20,000 beaten bids a second from one sender, the rest get `overloaded`. A beaten body that had to be read whole keeps its memory while it waits. A bid that was beaten when it came used to be answered at once. In the simulator, with 40 relays on Kestrel's links, it now takes 136 ms at the median and 198 ms at p99 in a burst, and 177 and 234 ms in a calm.
A whole body keeps its connection for that long, and a builder that waits for each answer bids less often. A relay that has just been cut off answers `unavailable` after up to 1 s.
On five running relays with the `default` scenario, in one run of each build, the p99 of all answers went from 199 to 206 ms.
Under the full burst on 40, where 95% of the answers are `outbid`, it is [over its target](../../docs/performance.md#what-the-fixes-since-the-fourth-release-cost). This fix is the likely cause, though it was not timed alone there.
