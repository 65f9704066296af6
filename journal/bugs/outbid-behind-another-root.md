# `outbid` took half as long again once it needed proof (fixed)

**Found by** timing `osprey` after [that proof](dates-2-outbid-by-a-bid-that-nobody-has.md) was added. A bid's answer took 330 to 400 ms at p99, where v0.7.0 took about 210.

**Cause.** It was [R7](r7-slow-outbid.md) again. Beaten offers waited in one line for two kinds of news. One that had just come, and named no root, needs a round trip. Offers that had come long before stood behind it, though voters' words had already proved them beaten.

**What failed.** The first guess was that the proof itself was slow, and [a quicker one](outbid-by-a-stranded-bid.md) gave a false answer. Printing which proof had released each offer showed that two thirds had waited for the round trip.

**Fix.** There is a line for each kind of news. The proof is unchanged.

**Gain.** In one run each of `simulate kestrel --scenario osprey --slots 2 --fast`, the 15,166 offers that waited took 154 ms at the median and 222 at p99, against about 240 and 400.

**Test.** `TestABidThatWordsProveBeatenDoesNotWaitForAnothersRoot`.
